// The cluster as a picture: a square for each node, by zone, and one for each partition.

const GRADES = {ready: 'good', healthy: 'good', moving: 'busy', unready: 'weak', degraded: 'weak'};
const PROBLEMS_SHOWN = 3;

const isAvailable = (group) => group.state !== 'unavailable';

/** A split partition's own replicas are only those of its shard 0. @param {object} group @returns {object[]} */
const raftGroupsOf = (group) => group.shards ?? [group];

const holds = (node, raftGroup) => raftGroup.replicas.some((copy) => copy.node === node.id);

function gradeOf({state, standing}) {
  return state === 'ready' && standing === 'draining' ? 'busy' : GRADES[state] ?? 'down';
}

/** Such as "998 ready, 2 unreachable". */
function statesText(things) {
  return [...Map.groupBy(things, (thing) => thing.state)].map(([state, some]) => `${count(some.length)} ${state}`).join(', ');
}

function nodeWords(node, groups) {
  const stores = node.state === 'unreachable' ? '' : ` It leads ${count(node.leads)}, and stores ${count(Math.ceil(node.storedBytes / 1e6))} MB.`;
  return `${node.id} (${node.roles.join(', ')}) is ${node.state}${node.problem ? `: ${node.problem}` : ''}. It is in ${counted(groups.length, 'group')}.${stores}`;
}

const groupName = (group) => (group.partition === undefined ? 'The catalog' : `Partition ${group.partition}`);

/** The first few of some texts, and how many are left. @param {string[]} texts @returns {string[]} */
function firstOf(texts) {
  const rest = texts.length - PROBLEMS_SHOWN;
  return rest > 0 ? [...texts.slice(0, PROBLEMS_SHOWN), `And ${count(rest)} more: see “depot status”.`] : texts;
}

function groupWords(group) {
  const copies = ({replicas}) => `${replicas.map((copy) => `${copy.node} is ${copy.phase}`).join(', ')}.`;
  const opening = `${groupName(group)} is ${group.state}${group.drops === undefined || !isAvailable(group) ? '' : `, with ${counted(group.drops, 'drop')}`}`;
  if (!group.shards) return `${opening}: ${copies(group)}`;
  const troubled = group.shards.filter(({state}) => state !== 'healthy').map((it) => `Shard ${it.shard} is ${it.state}: ${copies(it)}`);
  return [`${opening}. Its shards: ${statesText(group.shards)}.`, ...firstOf(troubled)].join(' ');
}

function dropsWords({partitions, nodes}) {
  const available = partitions.filter(isAvailable).length;
  // The status's own sum includes the reachable shards of the other partitions.
  const drops = partitions.filter(isAvailable).reduce((sum, partition) => sum + (partition.drops ?? 0), 0);
  return available === partitions.length
    ? `${counted(drops, 'drop')} in ${counted(available, 'partition')} on ${counted(nodes.length, 'node')}.`
    : `${count(partitions.length - available)} of ${counted(partitions.length, 'partition')} cannot be reached. The others hold ${counted(drops, 'drop')}.`;
}

const nameOf = (thing) => thing.id ?? groupName(thing);

/** The name of the square that was clicked, which stays chosen when the status is renewed. */
let explained;

/** Whatever the page knew of the cluster may be false by now. */
function describeSilence() {
  Object.assign($('health-badge'), {hidden: false, textContent: 'no answer', className: 'badge'});
  $('health-words').textContent = 'The node that serves this page does not give the status of the cluster. Open the page at another node.';
  for (const id of ['health-picture', 'health-detail', 'problems']) $(id).replaceChildren();
}

function describeHealth(status) {
  if ($('trouble').outage === $('trouble').textContent) $('trouble').textContent = 'The node did not answer, but does again. Look in the Archive for a plan that you asked for, or ask again.';
  Object.assign($('health-badge'), {hidden: false, textContent: `cluster ${status.state}`, className: `badge ${status.state}`});
  $('health-words').textContent = dropsWords(status);
  $('no-drops').hidden = status.drops > 0 || !status.partitions.every(isAvailable);
  $('problems').replaceChildren(...firstOf(status.problems).map((problem) => element('li', {}, problem)));
  const groups = [status.catalog, ...status.partitions];
  const squares = new Map();

  // A click on a node marks its groups, and a click on a group marks its nodes.
  const explain = (thing) => {
    explained = nameOf(thing);
    const hasPart = (node, group) => raftGroupsOf(group).some((it) => holds(node, it));
    const isGroup = groups.includes(thing);
    const related = isGroup ? status.nodes.filter((node) => hasPart(node, thing)) : groups.filter((group) => hasPart(thing, group));
    const marked = new Set([thing, ...related]);
    squares.forEach((square, other) => square.classList.toggle('marked', marked.has(other)));
    $('health-detail').textContent = isGroup ? groupWords(thing) : nodeWords(thing, related.flatMap(raftGroupsOf).filter((it) => holds(thing, it)));
  };
  const block = (title, things, peers) => {
    const grid = element('div', {className: 'squares', style: `--side: ${peers > 2000 ? 6 : peers > 200 ? 9 : 18}px`});
    for (const thing of things) {
      const square = element('i', {className: gradeOf(thing), title: `${nameOf(thing)} is ${thing.state}`, onclick: () => explain(thing)});
      squares.set(thing, grid.appendChild(square));
    }
    return element('div', {}, element('b', {}, title), ` ${statesText(things)}`, grid);
  };
  const zones = [...Map.groupBy(status.nodes, (node) => node.zone)].sort(([a], [b]) => a.localeCompare(b));
  $('health-picture').replaceChildren(
    ...zones.map(([zone, nodes]) => block(zones.length > 1 ? `Zone ${zone}` : 'Nodes', nodes, status.nodes.length)),
    block('Catalog', [status.catalog], 1), block('Partitions', status.partitions, status.partitions.length));
  const chosen = [...squares.keys()].find((thing) => nameOf(thing) === explained);
  if (chosen) explain(chosen);
  else $('health-detail').textContent = 'Click a square for its replicas.';
}
