// An OpenID Connect provider on loopback: node-oidc provider.mjs PORT REDIRECT_URI
// Its form takes the claims of the user who signs in, as JSON. .ci/run installs the package beside node-oidc.
import { createServer } from 'node:http';
import { createRequire } from 'node:module';
import { text } from 'node:stream/consumers';

const { Provider } = await import(createRequire(process.execPath).resolve('oidc-provider'));
const [port, redirectURI] = process.argv.slice(2);
const claimsBySubject = new Map();

const provider = new Provider(`http://localhost:${port}`, {
  clients: [{ client_id: 'causal', client_secret: 'secret+/=', redirect_uris: [redirectURI] }],
  claims: { openid: ['sub'], profile: ['preferred_username', 'groups'] },
  pkce: { required: () => true },
  findAccount: (_, subject) => ({ accountId: subject, claims: () => claimsBySubject.get(subject) }),
  // The built-in pages load a font from the internet.
  features: { devInteractions: { enabled: false }, rpInitiatedLogout: { enabled: false } },
  renderError: (context, error) => { context.body = error; },
});

async function serveInteraction(request, response) {
  if (request.method === 'GET') {
    response.setHeader('Content-Type', 'text/html');
    response.end('<main><form method="post"><input name="claims"><button id="provider-submit">Sign in</button></form></main>');
    return;
  }
  const claims = JSON.parse(new URLSearchParams(await text(request)).get('claims'));
  claimsBySubject.set(claims.sub, claims);
  const grant = new provider.Grant({ accountId: claims.sub, clientId: 'causal' });
  grant.addOIDCScope('openid profile');
  await provider.interactionFinished(request, response, { login: { accountId: claims.sub }, consent: { grantId: await grant.save() } });
}

const serveProtocol = provider.callback();
createServer((request, response) => {
  // Without the provider's session, each sign-in shows the form.
  request.headers.cookie = (request.headers.cookie ?? '').replace(/(^|; )_session[^;]*/g, '');
  (request.url.startsWith('/interaction/') ? serveInteraction : serveProtocol)(request, response);
}).listen(Number(port), '127.0.0.1', () => console.log('listening'));
