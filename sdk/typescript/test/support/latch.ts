/** Blocks a handler until the test releases it. */
export class Latch {
  release!: () => void;
  readonly released = new Promise<void>((resolve) => (this.release = resolve));
}
