// The user's choices of the changes to submit. They are in the browser's storage, because a cleared box
// that a reload, another tab or a restart checked again would publish unfinished work.

const getStorageKey = root => `choices:${root}`;

/** Returns whether each path is submitted, where the user has chosen. root is that of the working copy. */
export const loadChoices = root => new Map(JSON.parse(localStorage.getItem(getStorageKey(root))));

export const storeChoices = (root, choices) => localStorage.setItem(getStorageKey(root), JSON.stringify([...choices]));
