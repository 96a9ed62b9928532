// Receives the process's state. A browser opens at most six connections to it, so with one stream per tab,
// six tabs would block every request. One tab therefore has the stream, and relays it to the others.

/** Calls handleState with each state, and with null if the connection fails. */
export function followState(handleState) {
  const name = location.pathname; // It has the secret, so a tab of an earlier process is not included.
  const channel = new BroadcastChannel(name);
  /** The last message of the stream, if this tab has it. */
  let latest = null;
  const applyMessage = ({encodedState}) => handleState(JSON.parse(encodedState));
  const relayState = encodedState => {
    channel.postMessage(latest = {encodedState});
    applyMessage(latest);
  };
  channel.onmessage = ({data}) => {
    if (!data.isRequest) applyMessage(data);
    else if (latest) channel.postMessage(latest);
  };
  channel.postMessage({isRequest: true});
  // The promise never settles, so the next tab gets the lock when this one closes.
  navigator.locks.request(name, () => new Promise(() => {
    const events = new EventSource("events");
    events.onmessage = ({data}) => relayState(data);
    events.onerror = () => relayState("null");
  }));
}
