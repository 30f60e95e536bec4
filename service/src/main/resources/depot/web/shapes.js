// From a plan's coordinates to the map's [longitude, latitude].

const EARTH_METRES = 6371008.8;
const OUTLINE_STEPS_PER_DEGREE = 10;
const RADIANS = Math.PI / 180;

const turns = (steps) => Array.from({length: steps + 1}, (_, step) => 2 * Math.PI * step / steps);

/** `firstAxisUnit` is the least distance between points whose first coordinates differ by one. */
const EUCLIDEAN = {firstAxisUnit: 1, distance: (a, b) => Math.hypot(...a.map((value, axis) => value - b[axis]))};

const sphere = {
  firstAxisUnit: EARTH_METRES * RADIANS,
  toMap: ([lat, lon]) => [lon, Math.max(-85, Math.min(85, lat))],
  fromMap: ([lon, lat]) => [lat, lon],
  circle([lat, lon], metres, steps) {
    const [phi, arc] = [lat * RADIANS, metres / EARTH_METRES];
    return turns(steps).map((bearing) => {
      const sine = Math.sin(phi) * Math.cos(arc) + Math.cos(phi) * Math.sin(arc) * Math.cos(bearing);
      const east = Math.atan2(Math.sin(bearing) * Math.sin(arc) * Math.cos(phi), Math.cos(arc) - Math.sin(phi) * sine);
      return this.toMap([Math.asin(sine) / RADIANS, lon + east / RADIANS]);
    });
  },
  distance([latA, lonA], [latB, lonB]) {
    const haversine = (degrees) => Math.sin(degrees * RADIANS / 2) ** 2;
    const h = haversine(latA - latB) + Math.cos(latA * RADIANS) * Math.cos(latB * RADIANS) * haversine(lonA - lonB);
    return 2 * EARTH_METRES * Math.asin(Math.min(1, Math.sqrt(h)));
  },
};

/** A scatter plot of x and y: the points' extent becomes one degree at the equator, where the map is flat. */
function plane(points, margin) {
  const [[left, bottom], [right, top]] = extent(points);
  const span = Math.max(right - left, top - bottom) + 2 * margin || 1;
  const [middleX, middleY] = [(left + right) / 2, (bottom + top) / 2];
  return {
    toMap: ([x, y]) => [(x - middleX) / span, (y - middleY) / span].map((value) => Math.max(-80, Math.min(80, value))),
    fromMap: ([east, north]) => [middleX + east * span, middleY + north * span],
    circle([x, y], radius, steps) {
      return turns(steps).map((angle) => this.toMap([x + radius * Math.cos(angle), y + radius * Math.sin(angle)]));
    },
  };
}

/** Whether the space has two dimensions. In more, the projections of all the balls would hide the plot. */
const isFlat = (plan) => !/[34]$/.test(plan.space);

const axesOf = (space) => (space === 'geo' ? ['lat', 'lon'] : ['x', 'y', 'z', 'w'].slice(0, Number(space.at(-1))));

/** All of a score's sites were given, so there the difference means nothing. */
const isGiven = (plan, site) => Boolean(site.fixed) && plan.kind !== 'score';

/** The corners of the points' box, leaving out a share of the points at each edge. */
function extent(points, share = 0) {
  const skipped = Math.floor(share * points.length);
  const axes = [0, 1].map((axis) => Float64Array.from(points, (point) => point[axis]).sort());
  return [axes.map((values) => values[skipped]), axes.map((values) => values.at(-1 - skipped))];
}

/** The points within half its size of the box that holds most of them. */
function withoutOutliers(points) {
  const [low, high] = extent(points, 0.1);
  return points.filter((point) => [0, 1].every((axis) => Math.abs(point[axis] - (low[axis] + high[axis]) / 2) <= high[axis] - low[axis]));
}

/** The rings of a plan's polygons, in the order of its sites' coordinates. */
function ringsOf({space, question}) {
  const rings = [question?.within, question?.exclude].flatMap((polygons) => polygons?.coordinates.flat() ?? []);
  return space === 'geo' ? rings.map((corners) => corners.map(([lon, lat]) => [lat, lon])) : rings;
}

const feature = (type, coordinates, properties = {}) => ({type: 'Feature', properties, geometry: {type, coordinates}});
const collection = (features, crs) => ({type: 'FeatureCollection', ...(crs && {crs}), features});

/** The edges of a polygon are straight in longitude and latitude, and so are curved on the map. */
function outline(corners, projection) {
  const points = corners.map(projection.toMap);
  return feature('LineString', points.flatMap((to, index) => {
    const from = points[index - 1] ?? to;
    const steps = Math.ceil(OUTLINE_STEPS_PER_DEGREE * Math.abs(to[1] - from[1])) || 1;
    return Array.from({length: steps}, (_, step) => from.map((value, axis) => value + (to[axis] - value) * (step + 1) / steps));
  }));
}

/** A line with a head, between two places on the map. */
function arrow(from, to) {
  const squeeze = Math.cos(to[1] * RADIANS);
  const [east, north] = [(from[0] - to[0]) * squeeze, from[1] - to[1]];
  const barb = (side) => [to[0] + (0.2 * east - side * north) / squeeze, to[1] + 0.2 * north + side * east];
  return feature('MultiLineString', [[from, to], [barb(0.08), to, barb(-0.08)]]);
}
