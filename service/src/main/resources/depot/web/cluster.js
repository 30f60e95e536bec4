// The API of the node that served this page.

/** The same limit as a node has for a client that waits in a plain POST. */
const MAX_CUT_AGE_SECONDS = 10;

const RETRY_GAP_MS = 2_000;

/** A request is followed for this long without an answer from the page's node. */
const MAX_SILENCE_MS = 20_000;

/** The status of a problem that no node has sent. */
const NO_ANSWER = 0;

const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/** A header can hold nothing else, so a token loses any curly quotes that it was pasted with. */
const storedToken = () => sessionStorage.getItem('token')?.replace(/[^ -~]/g, '').trim();

class Problem extends Error {
  constructor(status, body) {
    super(body.detail ?? `The node answered ${status}.`);
    Object.assign(this, {status, body});
  }

  /** A request that has ended says so, with `state`. */
  get isOnlyOfThisNode() {
    return !this.body.state && (this.status === NO_ANSWER || this.status === 429 || this.status >= 500);
  }
}

async function call(path, options = {}) {
  const token = storedToken();
  const response = await fetch(path, {...options, headers: {...options.headers, ...(token && {Authorization: `Bearer ${token}`})}}).catch(() => {
    throw new Problem(NO_ANSWER, {detail: 'The node that serves this page does not answer. Try again, or open the page at another node.'});
  });
  if (response.status === 401 || response.status === 403) $('login').hidden = false;
  if (response.status === 401) throw new Problem(401, {detail: token ? 'This cluster does not know that token.' : 'Sign in with a token first.'});
  if (!response.ok) throw new Problem(response.status, await response.json().catch(() => ({})));
  return response;
}

const getJson = async (path, options) => (await call(path, options)).json();

/** When this page last received each plan, by its id. */
const receivedAtMillis = new Map();

async function fetchPlan(id) {
  const plan = await getJson(`/v1/plans/${id}`);
  receivedAtMillis.set(plan.id, Date.now());
  return plan;
}

function downloadsOf(plan) {
  const names = ['sites.csv', ...(plan.space === 'geo' ? ['sites.geojson'] : []), ...(plan.kind === 'score' ? [] : ['certificate.csv']), ...(plan.certificate.discs > 0 ? ['discs.csv'] : []), ...(plan.question?.capacity ? ['assignment.csv'] : [])];
  const blobAt = (path) => async () => (await call(`/v1/plans/${plan.id}${path}`)).blob();
  return Object.fromEntries([['plan.json', blobAt('')], ...names.map((name) => [name, blobAt(`/${name}`)])]);
}

function requireCurrent(plan, askedAtMillis, cutAtMillis) {
  if ([...receivedAtMillis].some(([other, atMillis]) => other > plan && atMillis >= askedAtMillis)) {
    throw new Problem(409, {plan, detail: `Plan ${plan} is published, but it arrived after a newer plan, so it may lack newer drops. Ask again.`});
  }
  if (Date.now() - cutAtMillis > MAX_CUT_AGE_SECONDS * 1000) {
    throw new Problem(503, {plan, detail: `Plan ${plan} is published, but word of it came over 10 s after its cut began, so it may lack newer drops. Ask again.`});
  }
}

/** Asks, and follows the request to its plan. */
async function ask(question, onAccepted, onProgress) {
  const askedAtMillis = Date.now();
  const accepted = await call('/v1/plans', {
    method: 'POST',
    body: JSON.stringify(question),
    // A proxy may send it to a second node. A page without TLS has no randomUUID.
    headers: {'Content-Type': 'application/json', Prefer: 'respond-async', 'Idempotency-Key': crypto.getRandomValues(new Uint32Array(4)).join('-'), 'Depot-If-Revision': '0'},
  });
  const request = {path: accepted.headers.get('Location'), askedAtMillis};
  onAccepted(request);
  return follow(request, onProgress);
}

/** The node holds each reply for a moment, so this does not spin. A request outlives a restart of that node. */
async function follow({path, askedAtMillis}, onProgress) {
  for (let heardMillis = performance.now(); ;) {
    const sentMillis = Date.now();
    const response = await call(`${path}?redirect=false`).catch((failure) => {
      if (failure.status === 410) throw new Problem(410, {detail: 'The question was cancelled, or its plan has left the archive.'});
      if (!failure.isOnlyOfThisNode) throw failure;
    });
    if (!response) {
      if (performance.now() - heardMillis > MAX_SILENCE_MS) {
        throw new Problem(NO_ANSWER, {detail: 'The node that serves this page has stopped answering. The plan may still be published: look in the Archive at another node.'});
      }
      await pause(RETRY_GAP_MS);
      continue;
    }
    heardMillis = performance.now();
    const reply = await response.json();
    if (reply.state === 'published') {
      // A plan of unknown age may be as old as the wait.
      const age = response.headers.get('Depot-Cut-Age');
      const cutAtMillis = age === 'unknown' ? askedAtMillis : sentMillis + (response.headers.get('Depot-Held') - age) * 1000;
      const plan = await fetchPlan(reply.plan);
      requireCurrent(plan.id, askedAtMillis, cutAtMillis);
      return plan;
    }
    onProgress(reply);
  }
}
