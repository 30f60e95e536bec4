// The tables of a report that came with the page, and the page on paper.
// oxlint-disable no-unused-vars -- the page joins its scripts into one module, and others call these.

/** On the screen. Paper gets them all. */
const REPORT_ROWS_AT_ONCE = 10;

/** @param {{title: string, rows: string[][]}[]} tables each with its headings as the first row */
function showReport(tables, limit = REPORT_ROWS_AT_ONCE) {
  const row = (tag) => (cells) => element('tr', {}, ...cells.map((cell) => element(tag, {}, cell)));
  $('report').hidden = tables.length === 0;
  $('report').replaceChildren(...tables.flatMap(({title, rows: [headings, ...rows]}) => [
    element('h2', {}, title),
    element('div', {className: 'scrolls'}, element('table', {}, element('thead', {}, row('th')(headings)), element('tbody', {}, ...rows.slice(0, limit).map(row('td'))))),
    ...(rows.length > limit ? [link(`Show all ${count(rows.length)}`, () => showReport(tables, Infinity))] : []),
  ]));
}

/** A browser prints a canvas of WebGL blank, unless it is copied as soon as it is drawn. */
function copyMapForPaper(chart) {
  $('paper-map').hidden = !chart;
  if (!chart) return;
  chart.map.redraw();
  const drawn = chart.map.getCanvas();
  for (const side of ['width', 'height']) document.body.style.setProperty(`--map-${side}`, drawn.style[side]);
  Object.assign($('paper-map'), {width: drawn.width, height: drawn.height}).getContext('2d').drawImage(drawn, 0, 0);
  $('paper-notes').replaceChildren(...['legend', 'credits', 'warnings'].flatMap((id) => [...$(id).childNodes])
    .filter((part) => part.id !== 'pointer').map((part) => {
      const copy = part.cloneNode(true);
      for (const named of [copy, ...(copy.querySelectorAll?.('[id]') ?? [])]) named.removeAttribute?.('id');
      return copy;
    }));
}
