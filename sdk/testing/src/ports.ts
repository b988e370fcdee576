import { once } from "node:events";
import { type AddressInfo, createServer, type Server } from "node:net";

const FIRST_BASE_PORT = Number(process.env.CALLSWITCH_TEST_BASE_PORT ?? 12_000);
const PORT_COUNT = 100;

/** Reserves a range of loopback ports by listening on its unused first port, as the Java tests' `PortRange` does. */
export async function reservePorts(): Promise<{ basePort: number; reservation: Server }> {
  for (let basePort = FIRST_BASE_PORT; ; basePort += PORT_COUNT) {
    const reservation = createServer().listen(basePort, "127.0.0.1").unref();
    try {
      await once(reservation, "listening");
      return { basePort, reservation };
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EADDRINUSE") throw error;
    }
  }
}

/** Starts `server` on loopback, and returns its HTTP URL. */
export async function listenOnFreePort(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
