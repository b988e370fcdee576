import { CallswitchClient } from "@callswitch/sdk";

export function readEnvironmentVariable(name: string): string {
  const value = process.env[name];
  if (!value) throw new Error(`The environment variable ${name} is not set. See examples/README.md.`);
  return value;
}

export function getGatewayUrls(): string[] {
  return readEnvironmentVariable("CALLSWITCH_URL").split(",");
}

/** The partition count of an example's subscription, which is the most instances that can work at once. */
export function getPartitionCount(): number {
  return Number(process.env.PARTITIONS ?? 4);
}

export function createClient(): CallswitchClient {
  return new CallswitchClient({ urls: getGatewayUrls(), token: readEnvironmentVariable("CALLSWITCH_TOKEN") });
}
