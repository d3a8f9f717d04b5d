// This module draws a model as a grid. The dense slices are on top, and the pages of any lookup table in a thin line under
// them. Below those is a row for each layer, with a column for each expert.
// @ts-nocheck

import { element } from "./page.js";

const flashMs = 1200;
const denseRowPx = 10;

export class SliceMap {
  #canvas = element("canvas");
  #pointed = element("li", "", "pointed");
  #shades;
  #grid = null;
  #cells = [];
  // #flashes maps each slice that is still highlighted to the time at which it arrived.
  #flashes = new Map();
  #frame = 0;

  // Each shade is { from, colour, label, glows }, and they are in rising order of from. A cell is drawn in the last
  // shade whose from is at most the cell's value.
  constructor(figure, legend, shades) {
    this.#shades = shades.map((shade) => ({ ...shade, swatch: element("i") }));
    for (const shade of this.#shades) {
      const item = element("li", shade.label);
      item.prepend(shade.swatch);
      shade.swatch.style.background = `var(${shade.colour})`;
      legend.append(item);
    }
    legend.append(this.#pointed);
    figure.append(this.#canvas);
    this.#canvas.role = "img";
    this.#canvas.onpointermove = (event) => this.#point(event.offsetX, event.offsetY);
    this.#canvas.onpointerleave = () => this.#point(-1, -1);
    this.#point(-1, -1);
    new ResizeObserver(() => this.#draw()).observe(figure);
    document.addEventListener("theme", () => this.#draw());
  }

  // show draws a grid, as ui/map returns it.
  show(grid) {
    const cells = Uint8Array.from(atob(grid.cells), (c) => c.charCodeAt(0));
    if (grid.id !== this.#grid?.id) {
      this.#flashes.clear();
    } else if (!matchMedia("(prefers-reduced-motion)").matches) {
      cells.forEach((cell, i) => {
        if (cell > this.#cells[i] && this.#shade(cell).glows) this.#flashes.set(i, performance.now());
      });
    }
    this.#grid = grid;
    this.#cells = cells;
    const tally = (shade) => cells.filter((cell) => this.#shade(cell) === shade).length;
    this.#canvas.ariaLabel = this.#shades.map((shade) => `${shade.label}: ${tally(shade)}`).join(", ");
    this.#draw();
  }

  // name returns a description of slice i, such as "layer 3, expert 7".
  name(i) {
    const { dense, pages, experts, layers } = this.#grid;
    if (i < dense) return `dense slice ${i}`;
    if (i < dense + pages) return `lookup table, page ${i - dense}`;
    const expert = i - dense - pages;
    return `layer ${layers[Math.floor(expert / experts)]}, expert ${expert % experts}`;
  }

  #shade(cell) {
    return this.#shades.findLast((shade) => cell >= shade.from);
  }

  // box returns the left, top, right and bottom of slice i.
  #box(i, width, height, denseHeight) {
    const { dense, pages, experts, layers } = this.#grid;
    if (i < dense) return [(width * i) / dense, 0, (width * (i + 1)) / dense, denseHeight * 0.6];
    const page = i - dense;
    if (page < pages) return [(width * page) / pages, denseHeight * 0.7, (width * (page + 1)) / pages, denseHeight * 0.9];
    const expert = page - pages;
    const row = Math.floor(expert / experts);
    const column = expert % experts;
    const w = width / experts;
    const h = (height - denseHeight) / layers.length;
    return [column * w, denseHeight + row * h, (column + 1) * w, denseHeight + (row + 1) * h];
  }

  #point(x, y) {
    const { clientWidth, clientHeight } = this.#canvas;
    const slice = this.#cells.findIndex((_, i) => {
      const [left, top, right, bottom] = this.#box(i, clientWidth, clientHeight, denseRowPx);
      return left <= x && x < right && top <= y && y < bottom;
    });
    this.#pointed.textContent =
      slice < 0 ? "layers ↓  experts →" : `${this.name(slice)}: ${this.#shade(this.#cells[slice]).label}`;
  }

  #draw() {
    cancelAnimationFrame(this.#frame);
    const canvas = this.#canvas;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const pen = canvas.getContext("2d");
    const fill = (i) => {
      const box = this.#box(i, canvas.width, canvas.height, denseRowPx * devicePixelRatio);
      const [left, top, right, bottom] = box.map(Math.round);
      // Cells are separated by a gap of one pixel, unless they are under 5 pixels across.
      const side = (from, to, exact) => Math.max(1, to - from - (exact >= 5 ? 1 : 0));
      pen.fillRect(left, top, side(left, right, box[2] - box[0]), side(top, bottom, box[3] - box[1]));
    };
    for (const shade of this.#shades) {
      pen.fillStyle = getComputedStyle(shade.swatch).backgroundColor;
      this.#cells.forEach((cell, i) => this.#shade(cell) === shade && fill(i));
    }
    pen.fillStyle = "white";
    for (const [i, since] of this.#flashes) {
      pen.globalAlpha = Math.max(0, 1 - (performance.now() - since) / flashMs);
      if (pen.globalAlpha > 0) fill(i);
      else this.#flashes.delete(i);
    }
    if (this.#flashes.size > 0) this.#frame = requestAnimationFrame(() => this.#draw());
  }
}
