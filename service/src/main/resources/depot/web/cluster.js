// The API of the node that served this page.

/** The same limit as a node has for a client that waits in a plain POST. */
const MAX_CUT_AGE_SECONDS = 10;

class Problem extends Error {
  constructor(status, body) {
    super(body.detail ?? `The node answered ${status}.`);
    Object.assign(this, {status, body});
  }
}

async function call(path, options = {}) {
  const token = sessionStorage.getItem('token');
  const response = await fetch(path, {...options, headers: {...options.headers, ...(token && {Authorization: `Bearer ${token}`})}});
  if (response.status === 401 || response.status === 403) $('login').hidden = false;
  if (!response.ok) throw new Problem(response.status, await response.json().catch(() => ({})));
  return response;
}

const getJson = async (path, options) => (await call(path, options)).json();

function downloadsOf(plan) {
  const names = ['sites.csv', ...(plan.space === 'geo' ? ['sites.geojson'] : []), ...(plan.kind === 'score' ? [] : ['certificate.csv']), ...(plan.certificate.discs > 0 ? ['discs.csv'] : [])];
  const blobAt = (path) => async () => (await call(`/v1/plans/${plan.id}${path}`)).blob();
  return Object.fromEntries([['plan.json', blobAt('')], ...names.map((name) => [name, blobAt(`/${name}`)])]);
}

/** A plan of unknown age may be as old as the wait. */
function requireCurrent(plan, age, waitedSeconds) {
  if ((age === 'unknown' ? waitedSeconds : Number(age)) > MAX_CUT_AGE_SECONDS) {
    throw new Problem(503, {plan, detail: `Plan ${plan} is published, but word of it came over 10 s after its cut began, so it may lack newer drops. Ask again.`});
  }
}

/** Asks, and follows the request to its plan. The node holds each reply for a moment, so this does not spin. */
async function ask(question, onAccepted, onProgress) {
  const startMillis = performance.now();
  const accepted = await call('/v1/plans', {
    method: 'POST', body: JSON.stringify(question), headers: {'Content-Type': 'application/json', Prefer: 'respond-async'},
  });
  const path = accepted.headers.get('Location');
  onAccepted(() => call(path, {method: 'DELETE'}));
  for (;;) {
    const response = await call(`${path}?redirect=false`);
    const reply = await response.json();
    if (reply.state === 'published') {
      requireCurrent(reply.plan, response.headers.get('Depot-Cut-Age'), (performance.now() - startMillis) / 1000);
      return getJson(`/v1/plans/${reply.plan}`);
    }
    onProgress(reply);
  }
}
