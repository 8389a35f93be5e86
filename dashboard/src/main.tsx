// Loom's dashboard. Every node serves it; once loaded, it needs only that some node is up.

import { render } from "preact";
import { useState } from "preact/hooks";
import { api, Refusal } from "./data/api";
import { usePoll } from "./data/poll";
import "./styles/base.css";
import "./styles/controls.css";
import "./styles/parts.css";
import "./styles/top.css";
import "./styles/panels.css";
import { Cluster } from "./views/Cluster";
import { SignIn } from "./views/SignIn";

function App() {
  const [signIns, setSignIns] = useState(0);
  const { value: status, error } = usePoll(String(signIns), 1000, () => api.status());
  if (error instanceof Refusal && error.needsToken) {
    return <SignIn refusal={error.message} done={() => setSignIns(signIns + 1)} />;
  }
  if (!status) return <p class="empty">{error ? `The node does not answer: ${error.message}` : "Connecting…"}</p>;
  return <Cluster status={status} stale={!!error} />;
}

render(<App />, document.body);
