// The grid lines and labels of a scatter plot, which has no coastline for orientation.

/** Round values from `low` to `high`: about five to ten of them. */
function ticks(low, high) {
  const unit = 10 ** Math.floor(Math.log10((high - low) / 5));
  const step = unit * [5, 2, 1].find((times) => times === 1 || (high - low) / (unit * times) >= 5);
  const first = Math.ceil(low / step);
  const length = Math.min(20, Math.floor(high / step) - first + 1);
  return Array.from({length}, (_, tick) => Number(((first + tick) * step).toPrecision(15)));
}

function drawAxes(map, projection) {
  const [low, high] = map.getBounds().toArray().map(projection.fromMap);
  const pixel = (point) => map.project(projection.toMap(point));
  const line = (axis, value, style) => element('span', {className: axis, style}, `${axis} = ${value}`);
  $('axes').replaceChildren(
    ...ticks(low[0], high[0]).map((x) => line('x', x, `left: ${pixel([x, low[1]]).x}px`)),
    ...ticks(low[1], high[1]).map((y) => line('y', y, `top: ${pixel([low[0], y]).y}px`)));
}
