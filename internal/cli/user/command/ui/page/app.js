// The artist's page. It renders the state that "git causal ui" streams, and asks that process to run commands.
import {loadChoices, storeChoices} from "./choices.js";
import {CONTROLS, createElement, focusAdjacentRow, getElement, updateChildren} from "./dom.js";
import {followState} from "./stream.js";
import {
  describeJob, describeMessage, describeRemedy, describeState, describeWarning, formatAge, formatCommands, formatFileCount, formatName,
  formatPaths, formatUsers, getBaseName, getDirectory, isChanged, parseCommand,
} from "./wording.js";

const MAX_WARNINGS = 3;
const MESSAGE_PLACEHOLDER = "Describe the change";
const SEARCH_DELAY_MS = 120;
// A remedy with one of these options can discard someone's work, so the page asks first.
const DESTRUCTIVE_OPTION = /^--(overwrite|force|discard|ours|theirs|move|land)/;
const isDestructive = remedy => remedy.commands.some(words => ["retract", "abort"].includes(words[2]) || words.some(word => DESTRUCTIVE_OPTION.test(word)));

/** The process's last state, or null before the first. */
let state = null;
let isConnected = false;
/** The shown page of the project's files, or null while the first is loading. */
let listing = null;
/** The error of the page's last request, or "". */
let requestError = "";
/** The result of loadChoices. */
let choices = new Map();
/** The keys of the chosen uncommitted files, and of the directories above them. */
let chosenKeys = new Set();
/** The number of each file's last save, which makes the browser load its preview again. */
const saveCountsByPath = new Map();
/** The keys of the events that the user has been alerted to. */
let alertedKeys = null;

// Derived state

/** Returns the user's changed and locked files. A save stands in for its status until that arrives. */
function listOwnFiles() {
  const filesByPath = new Map((state.status?.files ?? []).map(file => [file.path, file]));
  for (const file of state.saves ?? []) {
    if (filesByPath.get(file.path)?.change !== "uncommitted") filesByPath.set(file.path, file);
  }
  return [...filesByPath.values()].sort((left, right) => left.path < right.path ? -1 : 1);
}

const findTaken = file => state.status?.taken?.find(taken => taken.path === file.path);
/** Reports whether file has a change to submit. An unedited version from another branch is none. */
const hasOwnChange = file => isChanged(file) && (findTaken(file)?.is_published !== false || !file.safe_to_push);
const isChecked = file => choices.get(file.path) ?? file.safe_to_push;
/** Reports whether submit includes file whatever the user chooses: it is committed, or a sidecar of a chosen file or of its new or deleted directory. */
const isIncluded = file => file.change === "unpushed"
  || file.key !== file.group_key && (chosenKeys.has(file.group_key) || (file.state === "new" || file.is_deleted) && chosenKeys.has(`${file.group_key}/`));
const isChosen = file => isIncluded(file) || isChecked(file);

function updateChosenKeys() {
  chosenKeys = new Set();
  for (const {key} of listOwnFiles().filter(file => file.change === "uncommitted" && hasOwnChange(file) && isChecked(file))) {
    chosenKeys.add(key);
    for (let directory = getDirectory(key); directory; directory = getDirectory(directory)) chosenKeys.add(`${directory}/`);
  }
}

/** Stores the choices that change has modified. */
function updateChoices(change) {
  choices = loadChoices(state.root);
  change();
  storeChoices(state.root, choices);
}

const isSignedOut = () => state.status?.code === "unauthenticated";
const listRunningJobs = () => (state.jobs ?? []).filter(job => job.is_running);
const isWait = job => parseCommand(job.commands).name === "wait";
const findWait = path => listRunningJobs().find(job => isWait(job) && parseCommand(job.commands).paths.includes(path));
const listWaiters = path => state.status?.waiters?.find(queue => queue.path === path)?.users ?? [];
const describeWaiters = users => `${formatUsers(users)} ${users.length > 1 ? "are" : "is"} waiting`;
const listUnsafeFiles = () => listOwnFiles().filter(file => isChanged(file) && !file.safe_to_push);

function getQuery() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    directory: parameters.get("directory") ?? "", offset: Number(parameters.get("offset")) || 0,
    search: getElement("search").value.trim(), locked: getElement("only-locked").checked,
  };
}

const buildLink = (directory, offset = 0) => `#${new URLSearchParams({directory, offset})}`;

// Elements

/** Returns a button whose click sends request, as handleRequest describes. subject tells it from the same button of another row. */
function createButton(label, request, {style = false, subject = ""} = {}) {
  return createElement("button", {type: "button", class: style, "data-request": JSON.stringify(request), "aria-label": subject && `${label}: ${formatName(subject)}` || false}, label);
}

const createActionButton = (label, action, path, style = false) => createButton(label, {action, operands: [path]}, {style, subject: path});

function createRemedyButton(remedy, index) {
  const button = createButton(describeRemedy(remedy), {remedy}, {style: isDestructive(remedy) ? "danger" : index === 0 && "primary"});
  button.title = formatCommands(remedy.commands).slice(0, 500);
  return button;
}

const createRemedyButtons = (...sources) => sources.flatMap(source => source.remedies ?? []).map(createRemedyButton);

function createCard(key, {tone, title, text}, ...buttons) {
  return createElement("div", {class: `card ${tone}`, "data-key": key},
    createElement("div", {class: "text"}, title && createElement("strong", {}, title), text && createElement("p", {}, text)),
    createElement("div", {class: "actions"}, buttons.flat()));
}

function createName(path, showsDirectory, tag = "div", attributes = {}) {
  const directory = showsDirectory && getDirectory(path);
  return createElement(tag, {class: "name", ...attributes}, createElement("bdi", {}, formatName(getBaseName(path))),
    directory && createElement("small", {}, createElement("bdi", {}, formatName(directory))));
}

function createState(file, ...details) {
  const isUnconfirmed = isSignedOut() && file.state === "locked";
  const {tone, label, detail} = isUnconfirmed ? {tone: "warning", label: "Lock unknown"} : describeState(file, state.status?.branch);
  const waiters = listWaiters(file.path);
  return createElement("div", {class: "state"}, createElement("span", {class: `badge ${tone}`}, label), " ",
    waiters.length > 0 && createElement("span", {class: "badge warning"}, describeWaiters(waiters)),
    createElement("small", {}, [...details, detail].filter(Boolean).join(" · ")));
}

function describeChange(file) {
  const taken = findTaken(file);
  if (taken) return `${hasOwnChange(file) ? "Also submits" : "Has"} ${taken.author}'s edit from ${formatName(taken.branch)}`;
  if (!isChanged(file)) return "";
  const change = file.is_deleted ? "Deleted" : file.state === "new" ? "" : "Edited";
  return [change, file.change === "unpushed" && "goes with your next submit"].filter(Boolean).join(" · ");
}

/** Returns the buttons that make a changed file safe. */
function createFixButtons(file) {
  const wait = findWait(file.path);
  if (state.status?.is_offline && !wait && !file.problem) return [];
  const isStuck = file.state === "held" && parseCommand(file.remedy?.commands).name !== "rescue";
  return [
    wait ? createButton("Leave the line", {removedJob: wait.id}) : file.remedy?.commands && createRemedyButton(file.remedy, 0),
    isStuck && createActionButton("Set mine aside", "rescue", file.path),
  ];
}

/** Returns the one button of a file. */
function createFileButton(file) {
  const wait = findWait(file.path);
  if (wait) return createButton("Leave the line", {removedJob: wait.id}, {subject: file.path});
  const hasFix = file.problem || hasOwnChange(file) && !state.status?.is_offline;
  if (file.remedy?.commands && hasFix) return createButton(describeRemedy(file.remedy), {remedy: file.remedy}, {subject: file.path});
  if (hasOwnChange(file) || file.state === "mergeable") return null;
  if (file.state === "locked") return createActionButton("Unlock", "unlock", file.path);
  if (state.status?.is_offline) return createActionButton("Edit without lock", "edit", file.path, "quiet");
  if (file.state === "held") return createActionButton("Wait in line", "wait", file.path);
  return createActionButton(file.state === "behind" ? "Update and lock" : "Lock", "lock", file.path);
}

function createListingRow(entry, ownFile, showsDirectory) {
  const attributes = {class: entry.is_omitted ? "row omitted" : "row", "data-key": entry.path};
  if (entry.is_directory) {
    return createElement("li", attributes, createElement("span", {class: "icon directory"}), createName(entry.path, false, "a", {href: buildLink(entry.path)}),
      createElement("div", {class: "state"}, entry.is_partial && createElement("small", {}, entry.is_omitted ? "Not on this computer" : "Partly on this computer")),
      createElement("div", {class: "actions"}, entry.is_partial && createActionButton("Download", "download", entry.path)));
  }
  const file = ownFile && isChanged(ownFile) ? ownFile : entry;
  const extension = /\.(\w{1,6})$/.exec(entry.path)?.[1];
  return createElement("li", attributes, createElement("span", {class: "icon file", "aria-hidden": true}, extension ?? "file"), createName(entry.path, showsDirectory),
    createState(file, describeChange(file), entry.is_omitted && "Not on this computer"),
    createElement("div", {class: "actions"}, entry.is_omitted ? createActionButton("Download folder", "download", getDirectory(entry.path)) : createFileButton(file)));
}

// Rendering

function renderHeader() {
  const {status} = state;
  const age = status?.updated_at ? `, locks as of ${formatAge(status.updated_at)}` : "";
  const isOnline = isConnected && status && !status.is_offline && !status.code;
  const text = !isConnected ? "Stopped" : !status ? "Starting" : status.is_offline ? `Offline${age}` : status.code ? "Needs attention"
    : state.is_polling ? "Connected, looking for saves every few seconds" : "Connected";
  const texts = {project: state.root.split(/[\\/]/).at(-1), branch: formatName(status?.branch ?? ""), user: state.user, connection: text};
  for (const [id, value] of Object.entries(texts)) {
    if (getElement(id).textContent !== value) getElement(id).textContent = value;
  }
  getElement("project").title = state.root;
  getElement("connection").className = isOnline ? "success" : "";
  getElement("notify").hidden = window.Notification?.permission !== "default";
  const warningCount = listUnsafeFiles().length;
  document.title = `${warningCount ? `(${warningCount}) ` : ""}${texts.project} · Causal`;
}

function renderWarnings() {
  const status = state.status ?? {};
  const files = listUnsafeFiles();
  updateChildren(getElement("warnings"), [
    !isConnected && createCard("stopped", {tone: "danger", title: "This page is no longer updated", text: "Start “git causal ui” again, which opens a new page."}),
    // Signing in needs a terminal, so its commands are text and no buttons.
    isSignedOut() ? createCard("status", {tone: "danger", title: "Sign in again, in a terminal", text: status.message})
      : status.code && createCard("status", {tone: "danger", title: "Your files could not be checked", text: describeMessage(status)}, createRemedyButtons(status)),
    status.is_offline && createCard("offline", {tone: "warning", title: "You are offline", text: "Keep working on the files that are yours. Locking and submitting need the server."}),
    (status.notices ?? []).slice(0, MAX_WARNINGS).map(notice => createCard(notice.message, {tone: "warning", text: describeMessage(notice)}, createRemedyButtons(notice))),
    files.slice(0, MAX_WARNINGS).map(file => createCard(`file:${file.path}`, describeWarning(file), createFixButtons(file))),
    files.length > MAX_WARNINGS && createCard("more", {tone: "warning", text: `${formatFileCount(files.length - MAX_WARNINGS)} more cannot be submitted yet. See “Your work”.`}),
  ]);
}

function renderListing() {
  const isBehind = listing?.is_branch_behind;
  updateChildren(getElement("update"), [createButton(isBehind ? "Get latest: new work" : "Get latest", {action: "update"}, {style: isBehind && "primary"})]);
  if (!listing) return;
  const {directory, offset, search, locked} = listing.query;
  const isFiltered = Boolean(search || locked);
  const names = directory.split("/").filter(Boolean);
  updateChildren(getElement("crumbs"), isFiltered ? [createElement("span", {}, locked ? "Locked files in all folders" : "Matches in all folders")] : [
    createElement("a", {href: buildLink("")}, "All files"),
    names.map((name, index) => createElement("a", {href: buildLink(names.slice(0, index + 1).join("/"))}, createElement("bdi", {}, formatName(name)))),
  ]);
  const canLockDirectory = directory && !isFiltered && !state.status?.is_offline && listing.entries.some(entry => !entry.is_omitted);
  updateChildren(getElement("directory-actions"), [canLockDirectory && createButton("Lock folder", {
    action: "lock", operands: [directory], question: [`Lock every file in ${formatPaths([directory])}?`, "Nobody else can edit those files, or those in its subfolders, until you submit or unlock them."],
  }, {style: "quiet"})]);
  const ownFilesByPath = new Map(listOwnFiles().map(file => [file.path, file]));
  const createPageLink = (label, direction) => createElement("a", {href: buildLink(directory, Math.max(0, offset + direction * listing.page_size))}, label);
  updateChildren(getElement("files"), [
    listing.entries.map(entry => createListingRow(entry, ownFilesByPath.get(entry.path), isFiltered)),
    listing.entries.length === 0 && createElement("li", {class: "empty"}, listing.error ?? (search ? "No file matches." : locked ? "Nobody has a file locked." : "This folder has no submitted files.")),
    (offset > 0 || listing.has_more) && createElement("li", {class: "more", "data-key": "/pages"},
      offset > 0 && createPageLink("← Previous", -1), createElement("span", {}, `${offset + 1} to ${offset + listing.entries.length}`), listing.has_more && createPageLink("Next →", 1)),
  ]);
}

function createPreview({path, is_deleted: isDeleted}) {
  if (isDeleted || !/\.(png|jpe?g|gif|webp)$/i.test(path)) return null;
  const url = `preview?${new URLSearchParams({path, save: saveCountsByPath.get(path) ?? 0})}`;
  return createElement("a", {class: "preview", href: url, target: "_blank", "aria-label": `View ${formatName(path)}`}, createElement("img", {src: url, alt: "", loading: "lazy"}));
}

function createOwnRow(file) {
  const hasChoice = hasOwnChange(file);
  const canSetAside = hasChoice && file.safe_to_push && file.state !== "new" && !state.status?.is_offline;
  return createElement("li", {class: hasChoice ? "row has-choice" : "row", "data-key": file.path},
    hasChoice && createElement("input", {type: "checkbox", checked: isChosen(file), disabled: isIncluded(file), "aria-label": `Submit ${formatName(file.path)}`}),
    createName(file.path, true), hasChoice && createPreview(file), createState(file, describeChange(file)),
    createElement("div", {class: "actions"}, createFileButton(file), canSetAside && createActionButton("Set aside", "rescue", file.path, "quiet")));
}

function createWaitRow(job) {
  const {paths} = parseCommand(job.commands);
  return createElement("li", {class: "row", "data-key": job.id}, createName(paths.length === 1 ? paths[0] : formatPaths(paths), true),
    createElement("div", {class: "state"}, createElement("span", {class: "badge accent"}, "In line"), createElement("small", {}, "Yours at your turn")),
    createElement("div", {class: "actions"}, createButton("Leave the line", {removedJob: job.id}, {subject: formatPaths(paths)})));
}

/** Returns the request that submits the chosen changes, with the label of its button. It has no request if nothing is chosen. */
function planSubmit() {
  const changes = listOwnFiles().filter(hasOwnChange);
  const chosen = changes.filter(isChosen);
  const message = getElement("message").value;
  // The page knows only some of the changes.
  if (state.status?.omitted_count && chosen.length === changes.length && listOwnFiles().every(isChanged)) {
    return {label: "Submit all changes", needsMessage: true, request: {action: "submit-all", message, changes_digest: state.status.changes_digest}};
  }
  const operands = chosen.filter(file => file.change === "uncommitted").map(file => file.path);
  if (chosen.length === 0) return {label: "Submit", needsMessage: false};
  return {label: `Submit ${formatFileCount(chosen.length)}`, needsMessage: operands.length > 0, request: {action: "submit", operands, message}};
}

function renderWork() {
  const files = listOwnFiles();
  const createGroup = (title, rows, button) => rows.length > 0 && [createElement("li", {class: "group", "data-key": `/${title}`}, createElement("h3", {}, title), button), ...rows];
  const changes = files.filter(hasOwnChange);
  const locks = files.filter(file => !hasOwnChange(file));
  const choosesAll = !changes.every(isChosen);
  const rows = [
    createGroup("Changes", changes.map(createOwnRow), changes.length > 1 && createButton(choosesAll ? "Select all" : "Select none", {choosesAll}, {style: "quiet"})),
    createGroup("Locked, not changed", locks.map(createOwnRow),
      locks.length > 1 && createButton("Unlock all", changes.length ? {action: "unlock", operands: locks.filter(file => file.state === "locked").map(file => file.path)} : {action: "unlock-all"}, {style: "quiet"})),
    createGroup("Waiting for", listRunningJobs().filter(isWait).map(createWaitRow)),
    state.status?.omitted_count && createElement("li", {class: "more"}, `And ${formatFileCount(state.status.omitted_count)} more.`),
  ].filter(Boolean);
  const emptyText = state.status?.code ? "Your files could not be checked." : state.status ? "Nothing yet. Lock a file, edit it in your own program, and save. It then shows up here, ready to submit." : "Checking your files…";
  updateChildren(getElement("own-files"), rows.length ? rows : [createElement("li", {class: "empty"}, emptyText)]);
  const {label, needsMessage, request} = planSubmit();
  getElement("message").required = needsMessage;
  getElement("submit").textContent = label;
  getElement("submit").ariaDisabled = !request;
}

function createJobCard(job) {
  const {result} = job;
  const {name} = parseCommand(job.commands);
  const card = describeJob(job);
  // A finished wait has notices of the positions that it went through.
  const notices = (result.notices ?? []).filter(notice => name !== "wait" || !/^(Joining the queue|Waiting for )/.test(notice.message));
  card.text = [card.text, ...notices.slice(0, 10).map(describeMessage), notices.length > 10 && `And ${notices.length - 10} more.`].filter(Boolean).join("\n");
  return createCard(job.id, card,
    createRemedyButtons(result, ...notices.slice(0, 10)),
    result.kept_paths && createButton("Lock the latest version", {action: "wait", operands: result.kept_paths}, {style: "primary"}),
    result.saved_paths && createButton("Put mine back", {action: "restore", operands: [result.branch, ...result.saved_paths]}),
    createButton(job.is_running ? "Cancel" : "Dismiss", {removedJob: job.id}, {style: "quiet"}));
}

function renderResults() {
  updateChildren(getElement("results"), [
    requestError && createCard("error", {tone: "danger", title: "That did not work", text: requestError}),
    (state.jobs ?? []).filter(job => !job.is_running || !isWait(job)).reverse().map(createJobCard),
  ]);
}

function renderPage() {
  if (!state) return;
  choices = loadChoices(state.root);
  updateChosenKeys();
  renderHeader();
  renderWarnings();
  renderListing();
  renderWork();
  renderResults();
}

/** Shows a desktop notification for each new event, because the artist is usually in another program. */
function alertToEvents() {
  const events = new Map();
  const unsafeFiles = listUnsafeFiles();
  for (const file of unsafeFiles) {
    const warning = describeWarning(file);
    events.set(`file:${file.path}:${file.state}`, warning);
    if (state.last_saved_paths?.includes(file.path)) events.set(`save:${state.save_count}`, warning);
  }
  for (const {path, users} of state.status?.waiters ?? []) events.set(`waiters:${path}:${users}`, {title: `${describeWaiters(users)} for ${formatPaths([path])}`});
  for (const job of state.jobs ?? []) if (!job.is_running && job.result.code !== "interrupted" && (isWait(job) || !job.commands)) events.set(job.id, describeJob(job));
  const textsByTitle = new Map([...events].filter(([key]) => alertedKeys && !alertedKeys.has(key)).map(([, {title, text}]) => [title, text]));
  if (!document.hasFocus() && window.Notification?.permission === "granted") {
    for (const [title, body] of [...textsByTitle].slice(-MAX_WARNINGS)) {
      new Notification(title, {body, tag: title, renotify: true, requireInteraction: true}).onclick = () => window.focus();
    }
  }
  alertedKeys = new Set(events.keys());
}

// Requests

async function sendRequest(method, path, body) {
  try {
    const response = await fetch(path, {method, body: body && JSON.stringify(body)});
    requestError = response.ok ? "" : await response.text();
  } catch (error) {
    requestError = error.message;
  }
  renderPage();
}

let listingRequest = null;
let isListingStale = false;

/** Loads the files that the query selects: after a navigation first from the clone's view, and then as the server has them. */
async function loadListing(isNavigation) {
  if (listingRequest && !isNavigation) {
    isListingStale = true;
    return;
  }
  listingRequest?.abort();
  const request = listingRequest = new AbortController();
  const query = getQuery();
  isListingStale = false;
  for (const local of isNavigation ? [true, false] : [false]) {
    try {
      const response = await fetch(`files?${new URLSearchParams({...query, local})}`, {signal: request.signal});
      listing = response.ok ? {...await response.json(), query} : {entries: [], query, error: await response.text()};
    } catch {
      if (request.signal.aborted) return;
      break; // The event stream shows that the process has stopped.
    }
    const hadFocus = document.activeElement.closest("#files, #crumbs");
    renderPage();
    if (local) getElement("files").scrollTop = 0;
    if (local && hadFocus) getElement("files").querySelector(CONTROLS)?.focus();
  }
  listingRequest = null;
  if (isListingStale) loadListing(false);
}

/** Resolves to the values of placeholders, or to null if the user cancels. */
function askForConfirmation(title, text, commands = [], placeholders = []) {
  const dialog = getElement("confirmation");
  getElement("confirmation-title").textContent = title;
  getElement("confirmation-text").textContent = text;
  getElement("confirmation-command").textContent = formatCommands(commands);
  const createField = name => createElement("input", {name, required: true, value: name === MESSAGE_PLACEHOLDER && getElement("message").value});
  getElement("confirmation-fields").replaceChildren(...placeholders.map(name => createElement("label", {}, name, createField(name))));
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise(resolve => dialog.addEventListener("close", () => {
    resolve(dialog.returnValue ? Object.fromEntries(new FormData(getElement("confirmation-form"))) : null);
  }, {once: true}));
}

/** Starts a job. Its card replaces the results that the user has acted on, and those that need no action. */
async function startJob(request, sourceKey) {
  const isPlain = job => job.commands && !job.result.notices?.some(notice => notice.kind !== "info");
  // A rescue's card is the only way back to its version.
  const isRescue = job => parseCommand(job.commands).name === "rescue" && job.result.files > 0 && !job.result.code;
  const outdated = (state.jobs ?? []).filter(job => !job.is_running && !isRescue(job) && (job.id === sourceKey || isPlain(job)));
  await sendRequest("POST", "jobs", request);
  if (!requestError) await Promise.all(outdated.map(job => sendRequest("DELETE", `jobs/${job.id}`)));
}

/** Handles a button: it removes a job, chooses all changes or none, runs a remedy, or runs a named action. */
async function handleRequest({removedJob, choosesAll, remedy, question, ...request}, button) {
  const sourceKey = button.closest("[data-key]")?.dataset.key;
  if (removedJob) return sendRequest("DELETE", `jobs/${removedJob}`);
  // It is read before the confirmation, during which the branch can change.
  const head = remedy && state.jobs?.find(job => job.id === sourceKey)?.head || {branch: state.local_branch};
  if (choosesAll !== undefined) {
    updateChoices(() => listOwnFiles().filter(hasOwnChange).forEach(file => choices.set(file.path, choosesAll)));
    return renderPage();
  }
  if (remedy) {
    const needsConfirmation = remedy.placeholders || isDestructive(remedy) || remedy.commands.some(words => words[1] !== "causal");
    const context = button.closest(".card")?.querySelector("p")?.textContent ?? "";
    const abortText = remedy.commands.some(words => words[2] === "abort") ? "\nThis cancels the unfinished Git operation, and discards the text conflicts that you have resolved." : "";
    const values = needsConfirmation ? await askForConfirmation(button.textContent, context + abortText, remedy.commands, remedy.placeholders) : {};
    return values && startJob({commands: remedy.commands, values, head}, sourceKey);
  }
  if (request.action === "rescue") {
    question = [`Set your version of ${formatPaths(request.operands)} aside?`, "It is kept on the server, as is any other change that cannot be submitted. The files on this computer go back to the team's versions."];
  }
  if (question && !await askForConfirmation(...question)) return;
  return startJob({...request, head}, sourceKey);
}

// Events

document.addEventListener("click", ({target, detail: clickCount}) => {
  const button = target.closest("[data-request]");
  // The first click of a double click can replace the button by its opposite.
  if (button && clickCount <= 1) handleRequest(JSON.parse(button.dataset.request), button);
});

getElement("own-files").addEventListener("change", ({target}) => {
  updateChoices(() => choices.set(target.closest("[data-key]").dataset.key, target.checked));
  renderPage();
});

getElement("submit-form").addEventListener("submit", event => {
  event.preventDefault();
  const {request} = planSubmit();
  if (request) startJob({...request, head: {branch: state.local_branch}});
});

getElement("confirmation-form").addEventListener("submit", event => {
  event.preventDefault();
  getElement("confirmation").close("confirmed");
});
getElement("cancel").addEventListener("click", () => getElement("confirmation").close());
getElement("notify").addEventListener("click", () => Notification.requestPermission().then(renderPage));

let searchTimer;
for (const id of ["search", "only-locked"]) {
  getElement(id).addEventListener("input", () => {
    history.replaceState(null, "", buildLink(getQuery().directory));
    clearTimeout(searchTimer);
    searchTimer = setTimeout(loadListing, SEARCH_DELAY_MS, true);
  });
}
addEventListener("hashchange", () => loadListing(true));
addEventListener("storage", renderPage);

document.addEventListener("keydown", event => {
  const {key, target} = event;
  const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
  const list = target.closest(".rows") ?? (target.id === "search" && getElement("files"));
  if (target.id === "message" && key === "Enter" && hasModifier) getElement("submit-form").requestSubmit();
  else if (hasModifier || target.closest("dialog")) return;
  else if (list && (key === "ArrowDown" || key === "ArrowUp")) focusAdjacentRow(list, key === "ArrowDown");
  else if (target.matches("textarea, [type=search]")) return;
  else if (key === "/" || key === "m") getElement(key === "/" ? "search" : "message").focus();
  else if (key === "Backspace" && target.closest("#browser")) location.hash = buildLink(getDirectory(getQuery().directory));
  else return;
  event.preventDefault();
});

function applyState(next) {
  const previous = state;
  [state, isConnected] = [next, true];
  const hasJustSucceeded = job => !job.is_running && !job.result.code && !previous?.jobs?.some(old => old.id === job.id && !old.is_running);
  const isSubmitted = job => hasJustSucceeded(job) && job.commands?.flat().some(word => word.replace(/^--message=/, "") === getElement("message").value);
  if (next.jobs?.some(isSubmitted)) {
    getElement("message").value = "";
    // A choice outlasts the absence of its change, as during a save by rename, a stash or a switch. Only a submit ends that.
    const changedPaths = new Set(listOwnFiles().filter(isChanged).map(file => file.path));
    updateChoices(() => choices.forEach((wasChosen, path) => (wasChosen || !changedPaths.has(path)) && choices.delete(path)));
  }
  for (const path of next.last_saved_paths ?? []) saveCountsByPath.set(path, next.save_count);
  if (next.listing_version !== previous?.listing_version) loadListing(!previous);
  renderPage();
  if (next.status) alertToEvents();
}

followState(next => {
  if (next) return applyState(next);
  isConnected = false;
  renderPage();
});
