// Turns the JSON of the commands into an artist's words. It decides nothing: every state and remedy is a command's.

/** Shows control characters, and those that reverse the text, which could make one name look like another. */
export const formatName = name => name.replace(/[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, character => `\\u{${character.codePointAt(0).toString(16)}}`);
export const getBaseName = path => path.slice(path.lastIndexOf("/") + 1);
export const getDirectory = path => path.slice(0, Math.max(path.lastIndexOf("/"), 0));
export const formatFileCount = count => count === 1 ? "1 file" : `${count.toLocaleString("en")} files`;
export const formatPaths = paths => paths.length === 1 ? formatName(getBaseName(paths[0])) : formatFileCount(paths.length);
export const formatUsers = users => new Intl.ListFormat("en").format(users);

const MAX_LISTED_NAMES = 5;

function formatFileNames(paths) {
  const names = paths.slice(0, MAX_LISTED_NAMES).map(path => formatName(getBaseName(path)));
  if (paths.length > names.length) names.push(`${paths.length - names.length} more`);
  return new Intl.ListFormat("en").format(names);
}

export function formatAge(time) {
  const seconds = (Date.now() - new Date(time)) / 1000;
  const [unit, length] = [["day", 86400], ["hour", 3600], ["minute", 60]].find(([, length]) => seconds >= length) ?? [];
  return unit ? new Intl.RelativeTimeFormat("en").format(-Math.floor(seconds / length), unit) : "just now";
}

export const isChanged = file => file.change === "uncommitted" || file.change === "unpushed";
const getAuthor = link => link?.author || "someone";

/** Returns the badge of a file's report. branch is the user's. */
export function describeState(file, branch) {
  const {lock, missing_link: link} = file;
  const describeOrigin = (name, time) => [name && name !== branch && `on ${formatName(name)}`, time && formatAge(time)].filter(Boolean).join(", ");
  const lockDetail = lock && `locked ${describeOrigin(lock.branch, lock.locked_at)}`;
  const linkDetail = link && describeOrigin(link.branch, link.time);
  switch (file.state) {
    case "locked": return {tone: "success", label: "Yours"};
    case "held": return {tone: "danger", label: `Locked by ${lock.owner.name}`, detail: lockDetail};
    case "elsewhere": return {tone: "warning", label: "Yours, in another copy", detail: lock.working_copy?.description};
    case "behind": return {tone: "warning", label: `Newer edit by ${getAuthor(link)}`, detail: linkDetail};
    case "conflict": return {tone: "danger", label: link ? `Conflicts with ${getAuthor(link)}'s edit` : "Conflict"};
    case "new": return {tone: "accent", label: "New file"};
    case "carried": return {tone: "accent", label: "From another branch"};
    case "mergeable": return {tone: "", label: "No lock needed"};
    default: return isChanged(file) ? {tone: "warning", label: "Not locked"} : {tone: "", label: "Free"};
  }
}

/** Returns the warning for a changed file that cannot be submitted. */
export function describeWarning(file) {
  const name = formatPaths([file.path]);
  const changed = `You ${file.is_deleted ? "deleted" : "changed"} ${name}`;
  if (file.problem) return {tone: "danger", title: `${name} cannot be submitted yet`, text: file.problem};
  switch (file.state) {
    case "held": return {
      tone: "danger", title: `${changed}, but ${file.lock.owner.name} has it locked`,
      text: `Stop working on it. If ${file.lock.owner.name} submits an edit, yours cannot be submitted.`,
    };
    case "conflict": case "behind": return {
      tone: "danger", title: `${changed}, but ${getAuthor(file.missing_link)} has made a newer edit`,
      text: "The two cannot be combined. Set yours aside to keep a copy on the server, and then choose which to continue with.",
    };
    case "elsewhere": return {tone: "warning", title: `${changed}, but its lock is in another copy of the project`, text: "If you edited it there, submit it there first."};
    case "locked": case "new": case "mergeable":
      return {tone: "warning", title: `${changed}, which needs your confirmation`, text: "If that was on purpose, check its box to submit it."};
    default: return {tone: "warning", title: `${changed} without locking it`, text: "Lock it now, before someone else edits it."};
  }
}

/** Returns the name, the options and the paths of the last command of a script, if that is one of git causal. */
export function parseCommand(commands) {
  const [, program, name, ...words] = commands?.at(-1) ?? [];
  if (program !== "causal") return {name: "", options: [], paths: []};
  const paths = words.filter((word, index) => !word.startsWith("-") && !["-m", "--reason", "--branch", "--to"].includes(words[index - 1]));
  const options = words.filter(word => word.startsWith("-"));
  return {name: name === "lock" && options.includes("--wait") ? "wait" : name, options, paths: paths.slice(name === "restore" ? 1 : 0).map(path => path.replace(/^\.\//, ""))};
}

export const formatCommands = commands => commands.map(words => words.map(word => /^[\w./=:@-]+$/.test(word) ? word : JSON.stringify(word)).join(" ")).join("\n");

const FIX_LABELS = {lock: "Lock now", wait: "Wait in line", rescue: "Set mine aside", merge: "Get latest", download: "Download", edit: "Make editable", submit: "Submit"};

/** Returns the label of a remedy. The next command of a status has no description. */
export function describeRemedy(remedy) {
  const {name, options} = parseCommand(remedy.commands);
  const description = remedy.description.replace(/^(Or )?(to )?/i, "").replace(/,? (run|with)$/, "");
  // A condition alone, as in "Once you are connected", does not say what the button does.
  const isCondition = /^(once|if|when|after|before|then)\b[^,]*$/i.test(description);
  if (isCondition && FIX_LABELS[name]) return `${FIX_LABELS[name]} ${description[0].toLowerCase()}${description.slice(1)}`;
  // Any further option is a choice, which only the description explains.
  const isPlainWait = name === "wait" && options.every(option => ["--wait", "--sync"].includes(option));
  if (isPlainWait && remedy.commands.length === 1) return FIX_LABELS.wait;
  if (description) return description[0].toUpperCase() + description.slice(1);
  return options.includes("--move") ? "Move the lock here" : FIX_LABELS[name] ?? "Fix";
}

/** Returns a message without the lines that print its remedies, which are buttons, and without a network error's details. */
export function describeMessage({message, remedies}) {
  const isRemedy = line => remedies?.some(remedy => line.startsWith(`${remedy.description}:  `));
  const isNetworkError = line => line.startsWith("cannot reach the server: ");
  const lines = (message ?? "").split("\n").filter((line, index) => !isRemedy(line) && !(index > 0 && isNetworkError(line)));
  return lines.map(line => isNetworkError(line) ? "The server cannot be reached." : line).map(line => line.replace(/^ +revision [0-9a-f]{40} by /, "Edited by ").trim()).join("\n");
}

// Per command: the title while it runs, and after a refusal.
const JOB_TITLES = {
  lock: ["Locking $", "Could not lock $"], wait: ["Waiting in line for $", "Could not lock $"], unlock: ["Unlocking $", "Could not unlock $"],
  submit: ["Submitting $", "Not submitted"], merge: ["Getting the latest", "Could not get the latest"], download: ["Downloading $", "Could not download $"],
  rescue: ["Setting your version aside", "Could not set your version aside"], restore: ["Putting your version back", "Your version was not put back"],
};

/** Returns the card of a job. */
export function describeJob({commands, is_running: isRunning, result}) {
  const {name, paths} = parseCommand(commands);
  const subject = paths.length ? formatPaths(paths) : "your files";
  const [runningTitle, failedTitle] = (JOB_TITLES[name] ?? ["Working", "That did not work"]).map(title => title.replace("$", () => subject));
  if (!commands) return {tone: "warning", title: "While you were working"};
  if (isRunning) return {tone: "accent running", title: runningTitle};
  if (result.code === "interrupted") return {tone: "", title: name === "wait" ? `You left the line for ${subject}` : "Canceled. No work was lost."};
  if (result.code === "outcome_unknown") return {tone: "warning", title: "The server did not answer. It is safe to try again.", text: describeMessage(result)};
  if (result.code) return {tone: "danger", title: failedTitle, text: describeMessage(result)};
  const reloadText = result.synced ? "You got a newer version. Reload it in your editor before you work on it." : "";
  const queuedText = result.queued ? `${formatFileCount(result.queued)} will be unlocked when you are back online.` : "";
  const [title, ...texts] = {
    lock: result.locks ? [`${subject} ${paths.length > 1 ? "are" : "is"} yours`, reloadText] : [`${subject} needs no lock`],
    wait: [`Your turn: ${subject} ${paths.length > 1 ? "are" : "is"} yours`, reloadText],
    unlock: [result.queued ? "You are offline" : result.released ? `Unlocked ${subject}` : "Nothing to unlock", queuedText],
    submit: [
      result.revision ? `Submitted to ${formatName(result.branch)}` : "Nothing to submit",
      result.released && `Unlocked ${formatFileCount(result.released)}.`, result.kept && `You still have ${formatFileCount(result.kept)} locked.`, queuedText,
    ],
    merge: result.revision ? ["You have the latest", "Reload the files that are open in your editor."] : ["You already have the latest"],
    download: [`Downloaded ${subject}`],
    edit: [`You can edit ${subject} without a lock`, "If someone else edits it too, your version cannot be submitted."],
    rescue: result.files ? [
      result.files > 1 ? `Your versions of ${formatFileCount(result.files)} are set aside` : "Your version is set aside",
      `A copy is safe on the server, on ${result.branch}. Reload in your editor.`,
      result.saved_paths && `You can put back ${formatFileNames(result.saved_paths)}.`,
    ] : ["Nothing to set aside"],
    restore: ["Your version is back", "Check it in your editor, and then submit it."],
  }[name] ?? ["Done", result.message];
  return {tone: "success", title, text: texts.filter(Boolean).join(" ")};
}
