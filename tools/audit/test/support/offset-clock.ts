import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

/** Offsets the wall and monotonic clocks of every process that is started with `environment`. */
export class OffsetClock {
  private readonly directory = mkdtempSync(join(tmpdir(), "callswitch-clock-"));
  readonly environment = {
    LD_PRELOAD: join(this.directory, "clock-offset.so"),
    CLOCK_OFFSET_FILE: join(this.directory, "offset"),
  };

  constructor(offsetSeconds = 0) {
    writeFileSync(this.environment.CLOCK_OFFSET_FILE, Int32Array.of(offsetSeconds));
    const sourcePath = join(import.meta.dirname, "clock-offset.c");
    execFileSync("cc", ["-shared", "-fPIC", "-o", this.environment.LD_PRELOAD, sourcePath]);
  }

  setOffset(offsetSeconds: number): void {
    writeFileSync(this.environment.CLOCK_OFFSET_FILE, Int32Array.of(offsetSeconds), { flag: "r+" });
  }

  remove(): void {
    rmSync(this.directory, { recursive: true });
  }
}
