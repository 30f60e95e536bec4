// What lies under a plan on the Earth: the bundled coasts, lakes and towns, and an operator's streets.

function unzipped(id) {
  const bytes = Uint8Array.from(atob($(id).textContent), (character) => character.charCodeAt(0));
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream('gzip')));
}

/** Each zoom level admits towns a third of the size. */
function townLabel({at: [lat, lon], population, name}, rank) {
  const minZoom = Math.floor(3 + Math.log(1e6 / population) / Math.log(3));
  return feature('Point', [lon, lat], {label: name, rank, minZoom, pixels: population > 5e5 ? 13 : 11});
}

async function drawWorld(chart) {
  chart.map.setPaintProperty('sea', 'background-color', zoomed('#d3e3f0', '#8fc0ea'));
  chart.map.addControl(new chart.maplibre.ScaleControl(), 'bottom-right');
  const outlines = await unzipped('outlines').json();
  const shapes = (name) => topojson.feature(outlines, outlines.objects[name]);
  chart.draw('land', shapes('land').features);
  chart.draw('borders', [shapes('countries'), shapes('states')]);
  await loadTowns();
  const labels = towns.map(townLabel);
  // All the towns take seconds to index on a slow device, so only those in view are handed to the map.
  const drawTowns = () => {
    const [view, zoom] = [chart.map.getBounds(), chart.map.getZoom()];
    chart.draw('towns', labels.filter(({geometry, properties}) => properties.minZoom <= zoom && view.contains(geometry.coordinates)));
  };
  chart.map.on('moveend', drawTowns);
  drawTowns();
  $('credits').textContent = '© OpenStreetMap contributors, GeoNames';
}

/** The PMTiles file of the node that served this page, which may want the reader's token. */
const NODE_ARCHIVE = {
  getKey: () => 'node',
  async getBytes(offset, length, signal) {
    const reply = await call('/v1/basemap.pmtiles', {signal, headers: {Range: `bytes=${offset}-${offset + length - 1}`}});
    return {data: await reply.arrayBuffer()};
  },
};

async function basemapSource(maplibre, {tiles, archive}) {
  if (tiles) return /\.(pbf|mvt)(\?|$)/.test(tiles) ? {type: 'vector', tiles: [tiles], maxzoom: 15} : {type: 'raster', tiles: [tiles], tileSize: 256};
  const file = new pmtiles.PMTiles(archive ?? NODE_ARCHIVE);
  const protocol = new pmtiles.Protocol();
  protocol.add(file);
  maplibre.addProtocol('pmtiles', protocol.tile);
  const url = `pmtiles://${file.source.getKey()}`;
  return (await file.getHeader()).tileType === pmtiles.TileType.Mvt ? {type: 'vector', url} : {type: 'raster', url, tileSize: 256};
}

/** The bundled land stays beneath, for wherever the basemap has no tiles. */
async function drawBasemap({maplibre, map}, basemap) {
  const source = await basemapSource(maplibre, basemap);
  map.addSource('basemap', source);
  if (source.type === 'raster') {
    map.addLayer({id: 'basemap', type: 'raster', source: 'basemap'}, 'density');
    // Pictures of streets have their own names.
    map.setLayoutProperty('towns', 'visibility', 'none');
  } else {
    // Icons would need a server for sprites, and the towns are bundled.
    const drawable = (layer) => layer.type !== 'background' && !layer.layout?.['icon-image'];
    for (const layer of basemaps.layers('basemap', basemaps.namedFlavor('light'), {lang: 'en'}).filter(drawable)) {
      map.addLayer({...layer, id: `basemap-${layer.id}`}, layer.type === 'symbol' ? 'towns' : 'density');
    }
  }
  map.setLayoutProperty('coast', 'visibility', 'none');
  map.setPaintProperty('density', 'fill-opacity', zoomed(0.8, 0.4));
  if (basemap.attribution) $('credits').append(`; ${basemap.attribution}`);
}
