import { CallswitchClient, CallswitchError } from "@callswitch/sdk";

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
  // A refused token is a mistake in the set-up, for which a stack trace says nothing.
  process.on("uncaughtExceptionMonitor", (error) => {
    if (!(error instanceof CallswitchError && [401, 403].includes(error.status ?? 0))) return;
    console.error(`The cluster refused CALLSWITCH_TOKEN: ${error.message}`);
    process.exit(1);
  });
  return new CallswitchClient({ urls: getGatewayUrls(), token: readEnvironmentVariable("CALLSWITCH_TOKEN") });
}
