// The next question. The form shows it, the address keeps it, and the request is made of it.
// oxlint-disable no-unused-vars -- the page joins its scripts into one module, and others call these.

const BLANK_FIELDS = Object.fromEntries([...$('question').querySelectorAll('[name]:not([type=file])')].map((input) =>
  [input.name, input.type === 'checkbox' ? false : input.getAttribute('value') ?? input.options?.[0].value ?? '']));

/** These are the user's habits and no rule of a plan, so they outlast it. */
const LASTING_FIELDS = ['seconds', 'fresh', 'drawn'];

/** A plan's question, and what the user has changed in it. */
class Draft {
  /** The plan whose question this starts from. While scores of its edits are shown, it stays. */
  plan;

  /**
   * @param {object} edits by the name of a field: its text, tick or file. `keep.RULE` is false for a rule that was unticked.
   * @param {Set<number>} pins ids of the shown plan's sites @param {number[][]} area the corners that were drawn
   */
  constructor(edits, pins = new Set(), area = []) {
    Object.assign(this, {edits, pins, area});
  }

  /** @param {object} plan @param {string[]} alsoLasting fields @returns {Draft} one that asks what the plan asked */
  startingFrom(plan, alsoLasting = []) {
    const edits = Object.entries(this.edits).filter(([name]) => [...LASTING_FIELDS, ...alsoLasting].includes(name));
    return Object.assign(new Draft(Object.fromEntries(edits)), {plan});
  }

  /** @returns {object} the value of each field of the form */
  get fields() {
    // A plan states the dates that its "last" came to. A new "last" replaces them.
    const ofPlan = without(this.plan ? fieldsOfPlan(this.plan) : {}, this.edits.last?.trim() ? ['since', 'until'] : []);
    return {...BLANK_FIELDS, ...ofPlan, ...this.edits};
  }

  /** @returns {object} the plan's rules that have no field, and that nothing in the form replaces */
  get offered() {
    const {fixed, candidates, sites, within, exclude, drawn} = this.fields;
    const replaced = {fixed, sites: candidates || sites === 'drops', within: within || (drawn === 'within' && this.area.length > 2), exclude};
    return this.plan ? without(otherRulesOf(this.plan, this.pins), Object.keys(replaced).filter((name) => replaced[name])) : {};
  }

  /** @returns {object} the offered rules that are ticked */
  get kept() {
    return Object.fromEntries(Object.entries(this.offered).filter(([name]) => this.edits[`keep.${name}`] !== false));
  }

  /** @param {HTMLInputElement} input */
  take(input) {
    this.edits[input.name] = input.type === 'file' ? input.files[0] : input[input.type === 'checkbox' ? 'checked' : 'value'];
  }
}

/** @param {HTMLFormElement} form @param {Draft} draft @param {object} shown the plan on the map @param {function} onChange */
function fillForm(form, draft, shown, onChange) {
  const {fields, offered, kept, plan} = draft;
  for (const name of Object.keys(BLANK_FIELDS)) {
    const property = form.elements[name].type === 'checkbox' ? 'checked' : 'value';
    if (form.elements[name][property] !== fields[name]) form.elements[name][property] = fields[name];
  }
  // A hidden field is disabled too, since a bad value in it would stop the form without a word.
  for (const label of form.querySelectorAll('[data-goal]')) label.hidden = label.control.disabled = label.dataset.goal !== fields.goal;
  for (const section of form.querySelectorAll('details')) {
    section.classList.toggle('in-use', [...section.querySelectorAll('[name]')].some(({name}) => fields[name]));
  }
  const files = [...form.querySelectorAll('[type=file]')];
  for (const input of files) if (!fields[input.name]) input.value = '';

  const focused = document.activeElement.name;
  $('kept').replaceChildren(
    ...Object.keys(offered).map((name) => element('label', {className: 'check'}, element('input', {type: 'checkbox', name: `keep.${name}`, checked: name in kept}),
      ` Keep ${plan.id === shown?.id ? 'this plan' : `plan ${plan.id}`}'s ${KEPT_WORDS[name] ?? name}`)),
    ...files.filter(({name}) => fields[name]).map(({name}) => element('p', {}, `Uses ${fields[name].name}. `, link('Leave it out', () => {
      delete draft.edits[name];
      onChange();
    }))));
  if (focused?.startsWith('keep.')) form.elements[focused]?.focus();
}
