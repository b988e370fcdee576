import { CallswitchClient } from "@callswitch/sdk";

export function readEnvironmentVariable(name: string): string {
  const value = process.env[name];
  if (!value) throw new Error(`The environment variable ${name} is not set. See examples/README.md.`);
  return value;
}

export function getGatewayUrls(): string[] {
  return readEnvironmentVariable("CALLSWITCH_URL").split(",");
}

export function createClient(): CallswitchClient {
  return new CallswitchClient({ urls: getGatewayUrls(), token: readEnvironmentVariable("CALLSWITCH_TOKEN") });
}
