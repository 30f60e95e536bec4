// How each kind of thing is drawn on the map.

const COLORS = {site: '#12408a', given: '#111111', moved: '#00866b', alarm: '#b3141e', ink: '#1d2733', coast: '#7f9bb3'};

/** From a country to a city. */
const zoomed = (far, near) => ['interpolate', ['linear'], ['zoom'], 3, far, 10, near];

/** A site's `pixels` shrink as the sites get more, and its `size` grows with its demand. */
const dot = (margin = 0) => zoomed(['+', margin, ['*', ['get', 'size'], ['get', 'pixels']]], ['+', margin, ['*', ['get', 'size'], 5]]);

const shaded = (palest) => ['interpolate', ['linear'], ['get', 'shade'], 0, palest, 0.55, '#f5a04a', 1, '#8f1d4c'];

const ring = (color, radius, width) => ({'circle-opacity': 0, 'circle-radius': radius, 'circle-stroke-color': color, 'circle-stroke-width': width});

const halo = (color) => ({'text-color': color, 'text-halo-color': '#ffffffdd', 'text-halo-width': 1.4});

/** With no server for glyphs, MapLibre draws text in the browser's own fonts. */
const label = (layout) => ({'text-field': ['get', 'label'], 'text-font': ['sans-serif'], 'symbol-sort-key': ['get', 'rank'], ...layout});

/** Bottom to top. A layer draws the source of its own name, unless it names another. */
const LAYERS = [
  {id: 'land', type: 'fill', paint: {'fill-color': '#fbfbf8', 'fill-outline-color': COLORS.coast}},
  {id: 'density', type: 'fill', paint: {'fill-antialias': false, 'fill-color': shaded('#fbe3b3'), 'fill-opacity': zoomed(0.9, 0.5)}},
  {id: 'specks', type: 'circle', paint: {'circle-color': shaded('#eeb160'), 'circle-radius': ['get', 'pixels'], 'circle-opacity': 0.8}},
  {id: 'borders', type: 'line', paint: {'line-color': '#9a95a5', 'line-opacity': zoomed(1, 0.3), 'line-width': 0.6}},
  {id: 'coast', source: 'land', type: 'line', minzoom: 6, paint: {'line-color': zoomed(COLORS.coast, '#3f6f99'), 'line-width': zoomed(0.4, 1.3)}},
  {id: 'reach', type: 'line', paint: {'line-color': COLORS.site, 'line-opacity': zoomed(['*', 0.1, ['get', 'pixels']], 0.4), 'line-width': zoomed(0.7, 1)}},
  {id: 'chosen', type: 'line', paint: {'line-color': COLORS.site, 'line-width': 2.5}},
  {id: 'area', type: 'line', paint: {'line-color': COLORS.ink, 'line-width': 1.5, 'line-dasharray': [3, 2]}},
  {id: 'sketch', type: 'line', paint: {'line-color': COLORS.alarm, 'line-width': 2}},
  {id: 'corners', source: 'sketch', type: 'circle', paint: {'circle-color': COLORS.alarm, 'circle-radius': 3.5}},
  {id: 'towns', type: 'symbol', paint: halo('#333c47'),
    layout: label({'text-size': ['get', 'pixels'], 'text-padding': zoomed(22, 16)})},
  {id: 'other', type: 'circle', paint: ring(COLORS.moved, dot(), zoomed(1, 2))},
  // Given depots are hollow, so that a few new ones stand out among thousands.
  {id: 'sites', type: 'circle', layout: {'circle-sort-key': ['case', ['get', 'given'], 0, 1]}, paint: {
    'circle-radius': dot(), 'circle-color': ['case', ['get', 'given'], 'white', COLORS.site], 'circle-opacity': 0.9,
    'circle-stroke-color': ['case', ['get', 'given'], COLORS.given, 'white'], 'circle-stroke-width': zoomed(['case', ['get', 'given'], 0.8, 0.2], 1.5),
  }},
  {id: 'opened', type: 'circle', paint: {'circle-color': COLORS.moved, 'circle-radius': dot()}},
  {id: 'moves', type: 'line', layout: {'line-join': 'round', 'line-cap': 'round'}, paint: {'line-color': COLORS.moved, 'line-width': zoomed(1.2, 3)}},
  {id: 'pins', type: 'circle', paint: ring('#e6a700', dot(2), 2.5)},
  {id: 'suspects', type: 'circle', paint: ring('#7b2fbe', 8, 2.5)},
  {id: 'farthest', type: 'circle', paint: {'circle-color': 'white', 'circle-radius': 5, 'circle-stroke-color': COLORS.alarm, 'circle-stroke-width': 3}},
  {id: 'names', source: 'sites', type: 'symbol', minzoom: 7.5, paint: halo(COLORS.site),
    layout: label({'text-size': 12, 'text-anchor': 'top', 'text-radial-offset': ['+', 0.3, ['*', 0.42, ['get', 'size']]]})},
];

function emptyStyle() {
  const layers = LAYERS.map((layer) => ({source: layer.id, ...layer}));
  const source = (id) => ({type: 'geojson', data: collection([]), buffer: 32, tolerance: id === 'land' || id === 'borders' ? 0.7 : 0.1});
  return {
    version: 8,
    sources: Object.fromEntries(layers.map((layer) => [layer.source, source(layer.source)])),
    layers: [{id: 'sea', type: 'background', paint: {'background-color': 'white'}}, ...layers],
  };
}
