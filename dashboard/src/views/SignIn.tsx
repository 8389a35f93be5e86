// A secure cluster serves the page to anyone, and its data only to an operator.

import type { JSX } from "preact";
import { api } from "../data/api";

export function SignIn({ refusal, done }: { refusal: string; done: () => void }): JSX.Element {
  const submit = (form: HTMLFormElement) => {
    api.setToken(String(new FormData(form).get("token")).trim());
    done();
  };
  return (
    <section class="panel sign-in">
      <h2>This cluster needs an operator's token</h2>
      <p class="quiet">
        Make one with <code>loom token</code>. It is kept in this tab only.
      </p>
      <form
        class="row"
        onSubmit={(event) => {
          event.preventDefault();
          submit(event.currentTarget);
        }}
      >
        <input name="token" type="password" aria-label="Token" autocomplete="off" pattern="\s*[!-~]+\s*" required />
        <button class="primary">Sign in</button>
      </form>
      {api.hasToken && <p class="trouble">{refusal}</p>}
    </section>
  );
}
