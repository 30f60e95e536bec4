// Figures in plain words. As everywhere in depot, a radius rounds up and a bound down.

const MISPLACED_SHOWN = 3;
const MILLIMETRE = 0.001;

const count = (number) => number.toLocaleString('en-US');
const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

function rounded(value, round) {
  if (value === 0) return '0';
  const unit = 10 ** (Math.floor(Math.log10(value)) - 3);
  return String(Number((round(value / unit) * unit).toPrecision(4)));
}

/** What a plan's distances are in: its space, or 'time' for seconds by road. */
const measureOf = (plan) => (plan.roads ? 'time' : plan.space);

/** The radius as a length on the map. By road, a second counts as ten metres. */
const straightRadius = (plan) => (plan.roads ? 10 : 1) * plan.radius;

function length(space, value, round = Math.ceil) {
  if (space === 'time') return value >= 60 ? `${rounded(value / 60, round)} min` : `${rounded(value, round)} s`;
  if (space !== 'geo') return rounded(value, round);
  if (value < MILLIMETRE) return `${round(value / MILLIMETRE) * MILLIMETRE} m`;
  return value >= 1000 ? `${rounded(value / 1000, round)} km` : `${rounded(value, round)} m`;
}

const factorText = (factor) => (factor ? (Math.ceil(factor * 1000) / 1000).toFixed(3) : '–');

/** The two figures that stand beside the radius, as [name, value]. */
function proof(plan) {
  if (plan.leastSites !== undefined) return [['New depots', count(plan.k)], ['At least', count(plan.leastSites)]];
  if (plan.lowerBound === undefined) return [];
  return [['Lower bound', length(measureOf(plan), plan.lowerBound, Math.floor)], ['Factor', factorText(plan.factor)]];
}

const figures = (plan) => [['Radius', length(measureOf(plan), plan.radius)], ...proof(plan)];

/** What each site's drops weigh, ascending. */
const weightsOf = (plan) => plan.sites.map((site) => site.weight ?? site.drops).sort((a, b) => a - b);

function capacityWords({question, capacity}) {
  if (!question?.capacity) return 'none';
  if (!question.fixedCapacities && !question.candidateCapacities) return count(capacity);
  return capacity ? `its own, or else ${count(capacity)}` : 'each its own';
}

/** What sets a plan apart from a plain one of all the drops. */
function ruleTags({question: asked = {}, cover, roads}) {
  return Object.entries({
    area: asked.within || asked.exclude, dates: asked.since || asked.until || asked.months || asked.undated === 'exclude',
    cover, capacity: asked.capacity, 'some off the map': roads?.offMap,
  }).filter(([, applies]) => applies).map(([tag]) => tag);
}

/** How the drops are shared among the sites, and how far they are from them, as [name, value]. */
function spread(plan) {
  const {demand, distances} = plan;
  const space = measureOf(plan);
  const about = (value, digits) => length(space, Number(value.toPrecision(digits)), Math.round);
  const estimate = ({value, error}) => (error > value ? `at most ${length(space, value + error)}` : about(value, 3) + (error ? ` ± ${about(error, 2)}` : ''));
  const weights = weightsOf(plan);
  return [
    ...(demand ? [['Drops a depot', `${count(demand.least)} to ${count(demand.greatest)}; median ${count(demand.median)}`]] : []),
    ...(plan.weight ? [['Weight a depot', `${count(weights[0])} to ${count(weights.at(-1))}`]] : []),
    ...(distances ? [['Mean distance', estimate(distances.mean)], ['Half are within', estimate(distances.median)],
      ['90% are within', estimate(distances.p90)], ['99% are within', estimate(distances.p99)]] : []),
  ];
}

/** The bound holds only among the plans that the question allows. */
function rulesOf(plan) {
  const given = plan.sites.filter((site) => isGiven(plan, site)).length;
  const siting = {drops: ' with new depots only at drops', candidates: ' with new depots only at the candidate sites'}[plan.question?.sites] ?? '';
  return (given ? ` that keeps the ${counted(given, 'given depot')}` : '') + siting + (plan.question?.capacity ? ' within the capacities' : '') + coverWords(plan);
}

/** A cover is of the weight, so other plans may leave out as many drops and have a smaller radius. */
function coverWords({question: {cover, leaveOut} = {}, weight}) {
  if (leaveOut) return ` for all but ${weight ? `a weight of ${count(leaveOut)}` : counted(leaveOut, 'drop')}`;
  return cover < 1 ? ` for ${Number((100 * cover).toPrecision(15))}% of the ${weight ? 'weight' : 'drops'}` : '';
}

function headline(plan) {
  const beyond = plan.cover?.beyond.drops;
  const all = plan.drops === 1 ? 'The one drop is' : `Every one of ${count(plan.drops)} drops is`;
  const reach = `${beyond ? `All but ${count(beyond)} of ${count(plan.drops)} drops are${plan.question?.capacity ? ' served' : ''}` : all} within ` +
    `${length(measureOf(plan), plan.radius)} of ${plan.sites.length === 1 ? 'the depot' : `one of ${counted(plan.sites.length, 'depot')}`}.`;
  if (plan.kind === 'fewest') {
    return `${reach} Reaching ${length(measureOf(plan), plan.question.radius)} takes at least ${counted(plan.leastSites, 'new depot')}` +
      `${rulesOf(plan) && ` in any plan${rulesOf(plan)}`}; this has ${count(plan.k)}.`;
  }
  if (!plan.lowerBound) return reach;
  return `${reach} No plan${rulesOf(plan)} can do better than ${length(measureOf(plan), plan.lowerBound, Math.floor)}, ` +
    `so this is within ${(Math.ceil((plan.factor - 1) * 1000) / 10).toFixed(1)}% of the best${rulesOf(plan) && ' such plan'}.`;
}

function notes(plan) {
  const lines = [`Covers ${counted(plan.partitions.length, 'partition')}, as of ${new Date(plan.issuedAt).toLocaleString('en-US', {dateStyle: 'medium', timeStyle: 'long'})}.`];
  if (plan.cover?.beyond.drops && plan.weight) lines.push(`The drops ${plan.question?.capacity ? 'without a depot' : 'beyond the radius'} weigh ${count(plan.cover.beyond.weight)} of ${count(plan.weight)}.`);
  if (plan.question?.capacity) lines.push(`No depot serves more than ${plan.question.fixedCapacities || plan.question.candidateCapacities ? `its capacity${plan.capacity ? `, which is ${count(plan.capacity)} unless it has its own` : ''}` : `${plan.weight ? 'a weight of ' : ''}${count(plan.capacity)}`}, so a drop may not go to its nearest. See assignment.csv.`);
  if ((plan.cover || plan.question?.capacity) && plan.factor) lines.push('The factor is proved, but none was guaranteed beforehand.');
  if (plan.roads) lines.push(`Drive times ${plan.roads.direction} the depots are exact for the map: one way, without traffic or turn bans.`);
  if (plan.roads?.credit) lines.push(`Roads ${plan.roads.credit}.`);
  if (!plan.exact) lines.push('Made in one round: the radius is only an upper bound.');
  const given = plan.sites.filter((site) => isGiven(plan, site)).length;
  if (given) lines.push(`${count(given)} of the depots were given, and are drawn hollow.`);
  if (!isFlat(plan)) lines.push('The plot shows x and y alone; distances are in all the dimensions. Click a depot for its reach.');
  return lines;
}

function movementWords({movement}) {
  if (!movement) return '';
  const start = movement.fromPlan ? `Since plan ${movement.fromPlan}` : 'From the sites that were given';
  return `${start}, ${counted(movement.moved, 'depot')} opened, or moved by over a tenth of the radius.`;
}

/** What a reader must not overlook, as [style, sentence]. */
function warnings(plan) {
  const found = [];
  if (!plan.complete) {
    found.push(['alarm', `PARTIAL PLAN: the drops of partition${plan.missing.length === 1 ? '' : 's'} ` +
      `${plan.missing.join(', ')} are left out, and may be far from every depot.`]);
  }
  if (plan.openLoads?.length) {
    const unsaved = plan.openLoads.reduce((sum, load) => sum + load.rows - load.savedRows, 0);
    found.push(['alarm', `UNFINISHED: it covers only a part of ${counted(plan.openLoads.length, 'load')}, ` +
      `with ${counted(unsaved, 'row')} not yet saved, or already retracted.`]);
  }
  for (const {site, likelyAt} of plan.misplaced?.slice(0, MISPLACED_SHOWN) ?? []) {
    const {id, name, at} = plan.sites[site];
    found.push(['alarm', `The given depot ${name ? `“${name}”` : id} at ${pointText(at)} serves no drop, but ${pointText(likelyAt)} is near them. ` +
      'Are its coordinates swapped, or is a sign wrong?']);
  }
  if (plan.misplaced?.length > MISPLACED_SHOWN) found.push(['alarm', `So too for ${count(plan.misplaced.length - MISPLACED_SHOWN)} more; see “misplaced” in plan.json.`]);
  if (plan.only) found.push(['', `ONLY partition${plan.only.length === 1 ? '' : 's'} ${plan.only.join(', ')}, as asked.`]);
  const {since, until, months, undated} = plan.question ?? {};
  const days = [since && `since ${since}`, until && `until ${until}`, months && `in the months ${months.join(', ')}`].filter(Boolean);
  if (days.length) found.push(['', `ONLY the drops ${days.join(', ')}${undated === 'include' ? ', and those without a date' : ''}, as asked.`]);
  const limit = days.length || undated === 'exclude' ? 'scope' : 'area';
  const offMap = plan.roads?.offMap ?? 0;
  if (offMap) found.push(['', `${counted(offMap, 'drop')} far from every road ${offMap === 1 ? 'is' : 'are'} left out.`]);
  const outside = plan.leftOut - offMap;
  if (outside) found.push(['', `${counted(outside, 'drop')} outside the ${limit} that was asked for ${outside === 1 ? 'is' : 'are'} left out.`]);
  // Plans without a name are mostly what-ifs, which have nothing to do with each other.
  if (plan.superseded && plan.name) found.push(['', `SUPERSEDED: there is a newer plan named “${plan.name}”.`]);
  return found;
}

const pointText = (at) => at.map((value) => Number(value.toPrecision(7))).join(', ');

function siteWords(plan, site) {
  const lines = [`at ${pointText(site.at)}${site.town ? `, ${length(plan.space, site.townDistance)} from ${site.town}` : ''}.`];
  if (site.drops === 0) lines.push('It serves no drop.');
  if (site.drops > 0) {
    lines.push(`It serves ${counted(site.drops, 'drop')} (${Number((100 * site.drops / plan.drops).toPrecision(2))}% of all), ` +
      `${site.nearestDrop === undefined ? 'up' : `from ${length(measureOf(plan), site.nearestDrop)}`} to ${length(measureOf(plan), site.radius)} away.`);
  }
  if (site.weight) lines.push(`They weigh ${count(site.weight)}.`);
  const beyond = plan.cover?.beyond.sites.find((near) => plan.sites[near.site].id === site.id);
  if (beyond) lines.push(`${count(beyond.drops)} of them ${beyond.drops === 1 ? 'is' : 'are'} beyond the radius of ${length(measureOf(plan), plan.radius)}, which is its circle.`);
  return lines;
}
