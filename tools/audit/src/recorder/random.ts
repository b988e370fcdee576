import { createHash } from "node:crypto";

/** A seeded source of choices. */
export class Random {
  private drawCount = 0;

  constructor(private readonly seed: string) {}

  drawInteger(bound: number): number {
    return createHash("sha256").update(`${this.seed}/${this.drawCount++}`).digest().readUInt32BE() % bound;
  }

  drawElement<Element>(elements: readonly Element[]): Element {
    return elements[this.drawInteger(elements.length)]!;
  }
}
