// A running plan: its radius and its lower bound, closing over time.

/** Draws the drafts so far. A search for the fewest depots has two counts in place of the two lengths. */
function drawProgress(drafts, seconds, space) {
  const last = drafts.at(-1);
  $('progress-words').textContent = last
    ? `So far: ${figures({...last, space}).map((figure) => figure.join(' ').toLowerCase()).join(', ')}`
    : 'Waiting for the first draft…';
  const [upper, lower] = last?.leastSites === undefined ? ['radius', 'lowerBound'] : ['k', 'leastSites'];
  // The first drafts may be a hundred times worse, and would flatten the rest.
  const top = Math.min(Math.max(...drafts.map((draft) => draft[upper])), 1.6 * last?.[upper]);
  const bottom = Math.max(Math.min(...drafts.map((draft) => draft[lower] ?? 0)), 0.6 * (last?.[lower] ?? 0));
  const x = (draft) => 100 * draft.seconds / (Math.max(seconds, last.seconds) || 1);
  const y = (value = 0) => 5 + 90 * Math.max(0, Math.min(1, (top - value) / (top - bottom || 1)));
  const [above, below] = [upper, lower].map((figure) => drafts.map((draft) => `${x(draft)},${y(draft[figure])}`));
  $('progress-upper').setAttribute('points', above.join(' '));
  $('progress-lower').setAttribute('points', below.join(' '));
  $('progress-gap').setAttribute('points', [...above, ...below.toReversed()].join(' '));
}
