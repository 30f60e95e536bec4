// The map itself: outlines, density, sites and their reach.

const carriedJson = (id) => JSON.parse(document.getElementById(id).textContent);
const scriptUrl = (id) => URL.createObjectURL(new Blob([document.getElementById(id).textContent], {type: 'text/javascript'}));

const zoomed = (far, near) => ['interpolate', ['linear'], ['zoom'], 3, far, 10, near];

const dot = (scale) => zoomed(['*', scale, ['get', 'pixels']], 4.5 * scale);

const shaded = (palest) => ['interpolate', ['linear'], ['get', 'shade'], 0, palest, 0.55, '#f5a04a', 1, '#8f1d4c'];

const ring = (color, radius, width) => ({'circle-opacity': 0, 'circle-radius': radius, 'circle-stroke-color': color, 'circle-stroke-width': width});

/** Pixels: the more sites, the finer they are drawn. */
const dotSize = (sites) => Math.max(1.2, Math.min(4.5, 50 / Math.sqrt(sites.length)));

/** Bottom to top. Each layer draws the source of its own name. */
const LAYERS = [
  ['land', 'fill', {'fill-color': '#fbfbf8', 'fill-outline-color': '#9aa7b3'}],
  ['density', 'fill', {'fill-antialias': false, 'fill-color': shaded('#fbeccb')}],
  ['specks', 'circle', {'circle-color': shaded('#f3c27c'), 'circle-radius': ['get', 'pixels']}],
  ['borders', 'line', {'line-color': '#9aa7b3', 'line-width': 0.6}],
  ['reach', 'line', {'line-color': '#12408a', 'line-opacity': zoomed(['*', 0.12, ['get', 'pixels']], 0.6), 'line-width': zoomed(0.7, 1.2)}],
  ['area', 'line', {'line-color': '#1d2733', 'line-width': 1.5, 'line-dasharray': [3, 2]}],
  ['other', 'circle', ring('#00866b', dot(1), dot(0.55))],
  ['sites', 'circle', {'circle-color': ['case', ['get', 'fixed'], 'black', '#12408a'], 'circle-radius': dot(1)}],
  ['suspects', 'circle', ring('#7b2fbe', 8, 2.5)],
  ['farthest', 'circle', {'circle-color': 'white', 'circle-radius': 5, 'circle-stroke-color': '#b3141e', 'circle-stroke-width': 3}],
];

class Chart {
  static async open() {
    const maplibre = await import(scriptUrl('maplibre'));
    maplibre.setWorkerUrl(scriptUrl('maplibre-worker'));
    const style = {
      version: 8,
      sources: Object.fromEntries(LAYERS.map(([id]) => [id, {type: 'geojson', data: collection([]), tolerance: 0.1}])),
      layers: [{id: 'sea', type: 'background', paint: {'background-color': 'white'}},
        ...LAYERS.map(([id, type, paint]) => ({id, type, paint, source: id}))],
    };
    const map = new maplibre.Map({container: 'map', style, attributionControl: false, dragRotate: false});
    map.addControl(new maplibre.NavigationControl({showCompass: false}), 'bottom-right');
    await map.once('load');
    return new Chart(maplibre, map);
  }

  constructor(maplibre, map) {
    Object.assign(this, {maplibre, map, popup: new maplibre.Popup({closeOnClick: false})});
    map.on('click', (event) => this.describeSiteNear(event.point));
    map.on('mousemove', ({lngLat}) => {
      $('pointer').textContent = this.projection?.fromMap(lngLat.toArray()).map((value) => value.toPrecision(6)).join(', ') ?? '';
    });
    map.on('idle', () => (document.body.dataset.drawn = this.plan?.id ?? ''));
  }

  show(plan) {
    const first = !this.plan;
    this.plan = plan;
    this.popup.remove();
    if (first) this.frame(plan);
    const {projection} = this;
    this.draw('sites', this.dots(plan));
    this.drawReach(isFlat(plan) ? plan.sites : []);
    this.draw('suspects', (plan.suspects ?? []).map((suspect) => feature('Point', projection.toMap(suspect.at))));
    this.draw('area', ringsOf(plan).map((corners) => feature('LineString', corners.map(projection.toMap))));
    this.draw('farthest', plan.farthestDrop ? [feature('Point', projection.toMap(plan.farthestDrop.at))] : []);
  }

  drawReach(sites) {
    const steps = sites.length > 5000 ? 12 : sites.length > 100 ? 48 : 144;
    this.draw('reach', sites.map((site) =>
      feature('LineString', this.projection.circle(site.at, site.radius ?? this.plan.radius, steps), {pixels: dotSize(sites)})));
  }

  compareWith(other) {
    this.draw('other', other ? this.dots(other) : []);
  }

  shade({side, squares}) {
    const densest = squares.reduce((most, square) => Math.max(most, square[2]), 2);
    this.draw('density', squares.map(([a, b, drops]) => {
      const corners = [[a, b], [a + side, b], [a + side, b + side], [a, b + side], [a, b]];
      return feature('Polygon', [corners.map(this.projection.toMap)], {shade: Math.log(drops) / Math.log(densest)});
    }));
    // Squares that hold a few drops each are too small and too pale to be seen.
    const pixels = Math.max(1, Math.min(4, 100 / Math.sqrt(squares.length)));
    this.draw('specks', (densest > 20 ? [] : squares).map(([a, b, drops]) =>
      feature('Point', this.projection.toMap([a + side / 2, b + side / 2]), {pixels, shade: Math.log(drops) / Math.log(densest)})));
    $('densest').textContent = count(densest);
    $('density-key').hidden = squares.length === 0;
  }

  goTo(at) {
    this.fit(this.projection.circle(at, 3 * this.plan.radius, 8), true);
  }

  frame(plan) {
    this.projection = projectionOf(plan);
    if (plan.space === 'geo') this.drawWorld();
    else this.map.on('move', () => drawAxes(this.map, this.projection));
    // A few remote sites should not shrink all the others to a speck.
    const sites = plan.sites.map((site) => site.at);
    const corners = extent(plan.space === 'geo' ? withoutOutliers(sites) : sites);
    this.fit(corners.flatMap((corner) => this.projection.circle(corner, plan.radius, 8)), false);
  }

  fit(points, animate) {
    this.map.fitBounds(extent(points), {padding: 40, maxZoom: 17, animate});
  }

  drawWorld() {
    const [countries, states] = [carriedJson('countries'), carriedJson('states')];
    const polygons = topojson.feature(countries, countries.objects.countries).features
      .flatMap(({geometry}) => (geometry.type === 'Polygon' ? [geometry.coordinates] : geometry.coordinates));
    this.draw('land', polygons.map((rings) => feature('Polygon', rings.map(unwrapped))));
    this.draw('borders', [feature('MultiLineString', topojson.mesh(states, states.objects.states, (a, b) => a !== b).coordinates)]);
    this.map.setPaintProperty('sea', 'background-color', '#dfe9f1');
    this.map.addControl(new this.maplibre.ScaleControl(), 'bottom-right');
  }

  describeSiteNear({x, y}) {
    const pixels = (hit) => this.map.project(hit.geometry.coordinates).dist({x, y});
    const [nearest] = this.map.queryRenderedFeatures([[x - 12, y - 12], [x + 12, y + 12]], {layers: ['sites']})
      .sort((a, b) => pixels(a) - pixels(b));
    this.popup.remove();
    if (!isFlat(this.plan)) this.drawReach(nearest ? [this.plan.sites[nearest.properties.index]] : []);
    if (nearest) this.popup.setLngLat(nearest.geometry.coordinates).setText(siteWords(this.plan, nearest.properties.index)).addTo(this.map);
  }

  dots(plan) {
    const pixels = dotSize(plan.sites);
    return plan.sites.map((site, index) => feature('Point', this.projection.toMap(site.at), {index, pixels, fixed: Boolean(site.fixed)}));
  }

  draw(layer, features) {
    delete document.body.dataset.drawn;
    this.map.getSource(layer).setData(collection(features));
  }
}
