// The density of drops: all of them in coarse squares, and those in view in finer ones.

const SHARPEN_ABOVE_PIXELS = 8;
const SPECKS_BELOW_PIXELS = 4;
const MAX_SPECKS = 20_000;
const SPARSE_DROPS = 20;
/** With only a few places, the squares never had to grow, and each is one place. */
const POINT_SIDE = 1e-100;
const SETTLE_MS = 200;

class DensityLayer {
  /** @param fetchWithin gives the density in a box. A file has no cluster to ask, and so has none */
  constructor(chart, whole, fetchWithin) {
    Object.assign(this, {chart, fetchWithin});
    chart.map.on('moveend', () => this.sharpenSoon());
    this.renew(whole);
  }

  renew(whole) {
    this.draw(this.whole = whole);
    this.sharpenSoon();
  }

  sharpenSoon() {
    if (!this.fetchWithin || this.whole.squares.length === 0) return;
    this.chart.whileBusy(async () => {
      const turn = this.turn = Symbol();
      await new Promise((resolve) => setTimeout(resolve, SETTLE_MS));
      if (turn !== this.turn) return;
      const coarse = this.pixelsOf(this.whole.side) > SHARPEN_ABOVE_PIXELS;
      // A busy node refuses a box; the coarse picture is still true.
      const density = coarse ? await this.fetchWithin(this.chart.view()).catch(() => this.whole) : this.whole;
      if (turn === this.turn) this.draw(density.side < this.whole.side ? density : this.whole);
    });
  }

  pixelsOf(side) {
    const {map, projection} = this.chart;
    const middle = projection.fromMap(map.getCenter().toArray());
    const corner = (offset) => map.project(projection.toMap(middle.map((value) => value + offset)));
    return corner(side).x - corner(0).x;
  }

  draw(density) {
    if (density === this.drawn) return;
    const {side, squares} = this.drawn = density;
    const {map, projection} = this.chart;
    const densest = squares.reduce((most, square) => Math.max(most, square[2]), 2);
    const shade = (drops) => Math.log(drops) / Math.log(densest);
    this.chart.draw('density', squares.map(([a, b, drops]) => {
      const corners = [[a, b], [a + side, b], [a + side, b + side], [a, b + side], [a, b]];
      return feature('Polygon', [corners.map(projection.toMap)], {shade: shade(drops)});
    }));
    // Scattered squares are too small and too pale to be seen, until the map is zoomed in on them.
    const pixels = Math.max(1.2, Math.min(4, 150 / Math.sqrt(squares.length)));
    this.chart.draw('specks', (squares.length > MAX_SPECKS && densest > SPARSE_DROPS ? [] : squares).map(([a, b, drops]) =>
      feature('Point', projection.toMap([a + side / 2, b + side / 2]), {pixels, shade: shade(drops)})));
    const lastZoom = map.getZoom() + Math.log2(Math.max(SPECKS_BELOW_PIXELS, 2 * pixels) / this.pixelsOf(side));
    map.setLayerZoomRange('specks', 0, Math.max(0, Math.min(24, lastZoom)));
    const width = projection === sphere ? length('geo', Number((side * RADIANS * EARTH_METRES).toPrecision(2)), Math.round) : rounded(side, Math.round);
    $('densest').textContent = `${count(densest)} drops ${side < POINT_SIDE ? 'at a place' : `in a square of ${width}`}`;
    $('density-missing').textContent = density.missing?.length ? `, without ${counted(density.missing.length, 'unavailable partition')}` : '';
    $('density-key').hidden = squares.length === 0;
  }
}
