// Changes by hand on the map: moving, adding and removing sites, and drawing an area.

const DRAG_PIXELS = 4;

/** Lets sites be dragged, by mouse or by finger, while `isOn()`. */
function allowDragging(chart, isOn, onDrop) {
  const {map} = chart;
  const grab = (moveEvent, endEvent) => (start) => {
    const site = isOn() && !(start.points?.length > 1) && chart.siteNear(start.point);
    if (!site) return;
    start.preventDefault();
    let at;
    const move = (event) => {
      if (!at && event.point.dist(start.point) < DRAG_PIXELS) return;
      at = [...chart.pointAt(event), ...site.at.slice(2)];
      chart.draw('chosen', [chart.reachOf({...site, at}, 72), feature('LineString', [site.at, at].map(chart.projection.toMap))]);
    };
    map.on(moveEvent, move);
    // On the window, since the pointer may be released beside the map.
    addEventListener(endEvent, () => {
      map.off(moveEvent, move);
      if (at) onDrop(site, at);
    }, {once: true});
  };
  map.on('mousedown', grab('mousemove', 'mouseup'));
  map.on('touchstart', grab('touchmove', 'touchend'));
}

/** A site as a question takes it. Its id, name and columns come back in the answer. */
function depotOf(space, {id, name, columns, at}) {
  return {...columns, ...Object.fromEntries(axesOf(space).map((axis, index) => [axis, at[index]])), id: id?.toString(), name};
}

/** GeoJSON, which puts the longitude first. */
function polygonOf(space, corners) {
  return {type: 'Polygon', coordinates: [[...corners, corners[0]].map((at) => (space === 'geo' ? at.toReversed() : at))]};
}

/** Scores one list of sites at a time. Of the lists given meanwhile only the last is scored, and only its score is shown. */
class Scorer {
  constructor(onScore) {
    this.onScore = onScore;
  }

  async score(plan, sites) {
    this.waiting = {score: sites.map((site) => depotOf(plan.space, site.id < 0 ? {at: site.at} : site)), ...rulesOfScore(plan)};
    if (this.running) return;
    this.running = true;
    $('scoring').hidden = false;
    try {
      let answer;
      for (let asked; asked !== this.waiting;) {
        asked = this.waiting;
        answer = await ask(asked, () => {}, () => {});
      }
      this.onScore(answer);
    } finally {
      this.running = false;
      $('scoring').hidden = true;
    }
  }
}
