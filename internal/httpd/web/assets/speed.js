// This module measures the speed of a download. Under a limit, data comes in bursts with silence between them, so the speed of
// the moment would swing between far too much and nothing.

const windowS = 5;
const limitedWindowS = 30;

export class Speedometer {
  /** @type {{ atS: number, bytes: number }[]} */
  #readings = [];

  /**
   * read takes the bytes received so far, and returns the recent speed in bytes a second. It is zero if nothing has come lately.
   * @param {number} bytes
   * @param {number} limitBytesPerS is the owner's limit, or zero.
   */
  read(bytes, limitBytesPerS) {
    const readings = this.#readings;
    const atS = performance.now() / 1000;
    readings.push({ atS, bytes });
    const oldestS = atS - (limitBytesPerS ? limitedWindowS : windowS);
    // The silence before a download began is no part of it.
    while (readings.length > 2 && (readings[1].atS < oldestS || readings[1].bytes <= readings[0].bytes)) readings.shift();
    const [first] = readings;
    if (bytes <= first.bytes) return 0;
    return Math.min((bytes - first.bytes) / (atS - first.atS), limitBytesPerS || Infinity);
  }
}
