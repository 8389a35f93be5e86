// Loom's dashboard. Every node serves it; once loaded, it needs only that some node is up.

import { type JSX, render } from "preact";
import { useState } from "preact/hooks";
import { explain, Refusal } from "./data/api";
import { fetchOverview } from "./data/overview";
import { usePoll } from "./data/poll";
import "./styles/base.css";
import "./styles/controls.css";
import "./styles/parts.css";
import "./styles/top.css";
import "./styles/panels.css";
import "./styles/tables.css";
import "./styles/narrow.css";
import { Cluster } from "./views/Cluster";
import { SignIn } from "./views/SignIn";

function App(): JSX.Element {
  const [signIns, setSignIns] = useState(0);
  const status = usePoll(String(signIns), 1000, fetchOverview);
  const { value, error } = status;
  if (error instanceof Refusal && error.needsToken) {
    return <SignIn refusal={error.message} done={() => setSignIns(signIns + 1)} />;
  }
  if (!value) return <p class="empty">{error ? explain(error) : "Connecting…"}</p>;
  return <Cluster status={{ ...status, value }} />;
}

render(<App />, document.body);
