// The map itself: it draws what it is given, and finds the site under the pointer.

const scriptUrl = (id) => URL.createObjectURL(new Blob([$(id).textContent], {type: 'text/javascript'}));

/** Pixels: the more sites, the finer they are drawn. */
const dotSize = (sites) => Math.max(1.3, Math.min(5, 60 / Math.sqrt(sites)));

/** Demand spans five orders of magnitude, so a dot's width goes with its cube root, within limits. */
const demandSize = (plan, site) => (site.drops === undefined ? 1 : Math.max(0.9, Math.min(3.5, 1.3 * Math.cbrt(site.drops * plan.sites.length / plan.drops))));

/** Given depots recede behind the new ones. */
const GIVEN_SCALE = 0.6;
const REACH_PIXELS = 12;

class Chart {
  static async open() {
    const maplibre = await import(scriptUrl('maplibre'));
    maplibre.setWorkerUrl(scriptUrl('maplibre-worker'));
    const map = new maplibre.Map({
      container: 'map', style: emptyStyle(), attributionControl: false, dragRotate: false, maxPitch: 0, fadeDuration: 0, renderWorldCopies: false,
    });
    map.touchZoomRotate.disableRotation();
    map.addControl(new maplibre.NavigationControl({showCompass: false}), 'bottom-right');
    await map.once('load');
    return new Chart(maplibre, map);
  }

  constructor(maplibre, map) {
    Object.assign(this, {maplibre, map, popup: new maplibre.Popup({closeOnClick: false, focusAfterOpen: false, maxWidth: '280px', offset: 8}), tasks: 0});
    map.on('mousemove', ({lngLat}) => {
      $('pointer').textContent = this.projection?.fromMap(lngLat.toArray()).map((value) => value.toPrecision(6)).join(', ') ?? '';
    });
    map.on('idle', () => this.tasks || (document.body.dataset.drawn = this.plan?.id ?? ''));
  }

  /**
   * Sets the space and the first view. Later calls do nothing, so the view stays from plan to plan.
   * @param groups lists of points, of each of which the view takes in most
   */
  frame(space, groups, margin, basemap) {
    if (this.projection) return;
    this.projection = space === 'geo' ? sphere : plane(groups.flat(), margin);
    if (space === 'geo') {
      this.whileBusy(attempt(async () => {
        await drawWorld(this);
        if (basemap) await drawBasemap(this, basemap);
      }));
    } else {
      this.map.on('move', () => drawAxes(this.map, this.projection));
    }
    this.takeIn(groups, margin);
  }

  takeIn(groups, margin) {
    // A few remote points should not shrink all the others to a speck.
    const corners = extent(this.projection === sphere ? groups.flatMap(withoutOutliers) : groups.flat());
    this.fit(corners.flatMap((corner) => this.projection.circle(corner, margin, 8)), {padding: 30, animate: false});
  }

  show(plan) {
    this.plan = plan;
    const {projection} = this;
    const steps = plan.sites.length > 5000 ? 12 : plan.sites.length > 100 ? 48 : 144;
    this.choose(null);
    this.drawSites(plan.sites);
    this.draw('reach', (isFlat(plan) && !plan.roads ? plan.sites : []).map((site) => this.reachOf(site, steps)));
    this.draw('suspects', (plan.suspects ?? []).map((suspect) => feature('Point', projection.toMap(suspect.at))));
    this.draw('area', ringsOf(plan).map((corners) => outline(corners, projection)));
    this.draw('farthest', plan.farthestDrop ? [feature('Point', projection.toMap(plan.farthestDrop.at))] : []);
  }

  /** The plan's own sites, or an edited copy of them. */
  drawSites(sites) {
    this.sites = sites;
    this.draw('sites', this.dots(this.plan, sites));
  }

  drawPins(ids) {
    this.draw('pins', this.dots(this.plan, this.sites.filter((site) => ids.has(site.id))));
  }

  /** @param moves as from {@link movesBetween} */
  compareWith(plan, other, moves) {
    this.draw('opened', other ? this.dots(plan, moves.opened) : []);
    this.draw('other', other ? this.dots(other, moves.closed) : []);
    this.draw('moves', (moves?.moved ?? []).map(({from, to}) => arrow(this.projection.toMap(from.at), this.projection.toMap(to.at))));
  }

  /** Marks one site's reach, and opens a card on it; or, given null, neither. */
  choose(site, card) {
    this.draw('chosen', site && !this.plan.roads ? [this.reachOf(site, 144)] : []);
    if (site) this.popup.setLngLat(this.projection.toMap(site.at)).setDOMContent(card);
    if (site && !this.popup.isOpen()) this.popup.addTo(this.map);
    if (!site) this.popup.remove();
  }

  siteNear(point) {
    const {x, y} = point;
    const pixels = (hit) => this.map.project(hit.geometry.coordinates).dist(point);
    const [nearest] = this.map.queryRenderedFeatures([[x - REACH_PIXELS, y - REACH_PIXELS], [x + REACH_PIXELS, y + REACH_PIXELS]], {layers: ['sites']})
      .sort((a, b) => pixels(a) - pixels(b));
    return nearest && this.sites.find((site) => site.id === nearest.properties.id);
  }

  townAt(point) {
    return towns[this.map.queryRenderedFeatures(point, {layers: ['towns']})[0]?.properties.rank];
  }

  pointAt({lngLat}) {
    return this.projection.fromMap(lngLat.wrap().toArray()).map((value) => Number(value.toPrecision(9)));
  }

  /** The least corner in view and then the greatest, in the plan's coordinates. */
  view() {
    return this.map.getBounds().toArray().flatMap(this.projection.fromMap);
  }

  setView([lowFirst, lowSecond, highFirst, highSecond]) {
    this.fit([[lowFirst, lowSecond], [highFirst, highSecond]].map(this.projection.toMap), {animate: false});
  }

  goTo(at) {
    this.fit(this.projection.circle(at, 2 * straightRadius(this.plan), 8), {padding: 30, duration: 600});
    $('map').scrollIntoView({block: 'nearest'});
  }

  fit(points, options) {
    this.map.fitBounds(extent(points), {maxZoom: 17, ...options});
  }

  reachOf(site, steps) {
    return feature('LineString', this.projection.circle(site.at, Math.min(site.radius ?? Infinity, this.plan.radius), steps), {pixels: dotSize(this.plan.sites.length)});
  }

  dots(plan, sites) {
    const given = plan.sites.filter((site) => isGiven(plan, site)).length;
    const [givenPixels, newPixels] = [dotSize(plan.sites.length), dotSize(plan.sites.length - given)];
    return sites.map((site) => feature('Point', this.projection.toMap(site.at), {
      id: site.id, label: site.name ?? (site.id < 0 ? '' : `#${site.id}`), rank: -(site.drops ?? 0), given: isGiven(plan, site),
      size: demandSize(plan, site) * (isGiven(plan, site) ? GIVEN_SCALE : 1), pixels: isGiven(plan, site) ? givenPixels : newPixels,
    }));
  }

  draw(source, features) {
    delete document.body.dataset.drawn;
    this.map.getSource(source).setData(collection(features));
  }

  /** The body's `data-drawn` tells a test that the picture is final, so it waits for such tasks. */
  async whileBusy(task) {
    delete document.body.dataset.drawn;
    this.tasks++;
    try {
      await task();
    } finally {
      this.tasks--;
      this.map.triggerRepaint();
    }
  }
}
