//! The pods of the Helm chart, as `deploy/helm/example.yaml` has them, through a release's whole life.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use loom_keys::KeysArgs;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::containers::{Container, Engine, Outsider, Spec, documents, list, shipped, text};
use crate::support::eventually;

const REPLICAS: usize = 5;

/// Does what Kubernetes would with the chart's objects.
struct Release {
    engine: Engine,
    nodes: Value,
    job: Value,
    secret: PathBuf,
    outsider: Outsider,
}

impl Release {
    fn new() -> Self {
        let objects = documents("helm/example.yaml");
        let of_kind = |kind: &str| objects.iter().find(|object| object["kind"] == kind).unwrap().clone();
        let (nodes, job) = (of_kind("StatefulSet"), of_kind("Job"));
        let (name, service) = (text(&nodes["metadata"]["name"]), text(&nodes["spec"]["serviceName"]));
        let engine =
            Engine::new((0..=REPLICAS).map(|pod| format!("{name}-{pod}.{service}.play.svc.cluster.local")).collect());

        // As for browsers, clients are shown a certificate from an authority that the cluster does not know.
        let (secret, public) = (engine.volume("secret"), engine.volume("public"));
        KeysArgs { keys: secret.clone(), hosts: Vec::new(), renew: false }.make().unwrap();
        let hosts = (0..=REPLICAS).map(|pod| engine.ip(pod)).collect();
        KeysArgs { keys: public.clone(), hosts, renew: false }.make().unwrap();
        fs::copy(public.join("node.pem"), secret.join("public.pem")).unwrap();
        fs::copy(public.join("node.key"), secret.join("public.key")).unwrap();
        Self { outsider: Outsider::new(&public, &secret), engine, nodes, job, secret }
    }

    fn pod_name(&self, pod: usize) -> String {
        format!("{}-{pod}", text(&self.nodes["metadata"]["name"]))
    }

    fn claim(&self, pod: usize) -> PathBuf {
        self.engine.volume(&format!("claim-{pod}"))
    }

    /// Each pod lands on a machine that is new. The spread puts pods 0, 3, … in one zone.
    fn start_pod(&self, pod: usize) -> Container {
        let fields = json!({
            "metadata.name": self.pod_name(pod),
            "spec.nodeName": format!("machine-{}", rand::random::<u32>()),
            "metadata.labels['topology.kubernetes.io/zone']": format!("zone-{}", pod % 3),
        });
        self.start(&self.nodes, self.engine.ip(pod), &fields, &self.claim(pod))
    }

    fn start_job(&self) -> Container {
        self.start(&self.job, String::new(), &json!({}), Path::new("no claim"))
    }

    fn start(&self, owner: &Value, host: String, fields: &Value, claim: &Path) -> Container {
        let pod = &owner["spec"]["template"]["spec"];
        let container = &pod["containers"][0];
        let mut spec = Spec { host, arguments: list(&container["args"]).iter().map(text).collect(), ..Spec::default() };
        for variable in list(&container["env"]) {
            let field = variable["valueFrom"]["fieldRef"]["fieldPath"].as_str();
            let mut value = text(field.map_or(&variable["value"], |field| &fields[field]));
            for (name, earlier) in &spec.environment {
                value = value.replace(&format!("$({name})"), earlier);
            }
            spec.environment.insert(text(&variable["name"]), value);
        }
        for mount in list(&container["volumeMounts"]) {
            let volume = list(&pod["volumes"]).iter().find(|volume| volume["name"] == mount["name"]);
            spec.mounts.push((text(&mount["mountPath"]), volume.map_or(claim.into(), |volume| self.fill(volume))));
        }
        self.engine.run(&spec)
    }

    /// A volume that lasts as long as its pod: empty, or with some of the secret's files.
    fn fill(&self, volume: &Value) -> PathBuf {
        let folder = self.engine.volume(&format!("volume-{}", rand::random::<u64>()));
        for source in list(&volume["projected"]["sources"]) {
            for item in list(&source["secret"]["items"]) {
                let copied = fs::copy(self.secret.join(text(&item["key"])), folder.join(text(&item["path"])));
                assert!(copied.is_ok() || source["secret"]["optional"] == true, "the secret lacks {item}");
            }
        }
        assert!(!folder.join("ca.key").exists());
        folder
    }

    fn passes(&self, pod: usize, probe: &str) -> bool {
        let request = &self.nodes["spec"]["template"]["spec"]["containers"][0][probe]["httpGet"];
        assert_eq!((&request["scheme"], &request["port"]), (&json!("HTTPS"), &json!("clients")));
        self.outsider.probe(&self.engine.address(pod), &text(&request["path"]))
    }

    #[track_caller]
    fn await_probe(&self, pods: impl IntoIterator<Item = usize>, probe: &str) {
        for pod in pods {
            eventually(&format!("the {probe} of pod {pod}"), || self.passes(pod, probe));
        }
    }

    fn install(&self) -> Vec<Container> {
        let pods = (0..REPLICAS).map(|pod| self.start_pod(pod)).collect();
        assert!(self.start_job().succeeds());
        self.await_probe(0..REPLICAS, "readinessProbe");
        pods
    }

    fn status(&self, pod: usize) -> Value {
        self.outsider.status(&self.engine.address(pod))
    }

    fn replicas_on(&self, pod: usize, as_seen_by: usize) -> u64 {
        let status = self.status(as_seen_by);
        let node = list(&status["nodes"]).iter().find(|node| node["name"] == self.pod_name(pod));
        node.map_or(0, |node| node["copies"].as_u64().unwrap())
    }

    fn caller(&self) -> crate::support::Caller {
        self.outsider.caller((0..REPLICAS).map(|pod| self.engine.address(pod)).collect())
    }
}

#[track_caller]
fn delete(pod: &mut Container) {
    pod.signal(Signal::TERM);
    assert!(pod.succeeds() && pod.log().contains(r#""drained""#));
}

#[test]
fn the_example_is_rendered_from_the_present_chart() {
    let expected = Command::new(shipped("helm/render")).arg("--first-line").output().unwrap();
    assert!(expected.status.success(), "{expected:?}");
    let example = fs::read(shipped("helm/example.yaml")).unwrap();
    assert!(example.starts_with(&expected.stdout), "the chart has changed: run deploy/helm/render");
}

#[test]
fn only_nodes_may_reach_the_peer_port() {
    let objects = documents("helm/example.yaml");
    let spec_of = |kind: &str| &objects.iter().find(|object| object["kind"] == kind).expect(kind)["spec"];
    let (policy, pod) = (spec_of("NetworkPolicy"), &spec_of("StatefulSet")["template"]);
    let nodes = json!({"matchLabels": pod["metadata"]["labels"]});
    assert_eq!(policy["podSelector"], nodes);
    let sources_of = |name: &str| -> Vec<_> {
        let port = list(&pod["spec"]["containers"][0]["ports"]).iter().find(|port| port["name"] == name).unwrap();
        let is_opened_by = |rule: &&Value| list(&rule["ports"]).iter().any(|it| it["port"] == port["containerPort"]);
        list(&policy["ingress"]).iter().filter(is_opened_by).map(|rule| rule["from"].clone()).collect()
    };
    assert_eq!(
        (sources_of("clients"), sources_of("peers")),
        (vec![Value::Null], vec![json!([{"podSelector": nodes}])])
    );
}

#[test]
fn a_cluster_is_founded_once_and_its_probes_tell_how_each_node_is() {
    let release = Release::new();
    let mut jobs = [release.start_job(), release.start_job()];
    let mut pods: Vec<_> = (0..4).map(|pod| release.start_pod(pod)).collect();
    eventually("the job to wait for the last pod", || jobs[0].log().contains("4 of 5 nodes have met"));
    release.await_probe(0..4, "startupProbe");
    release.await_probe(0..4, "livenessProbe");
    assert!(!release.passes(0, "readinessProbe"));

    pods.push(release.start_pod(4));
    assert!(jobs.iter_mut().all(Container::succeeds));
    release.await_probe(0..REPLICAS, "readinessProbe");
    let (caller, status) = (release.caller(), release.status(0));
    assert_eq!((caller.count(), &status["nodes"][4]["zone"]), (1, &json!("zone-1")));

    // The job runs again, and asks a node that has lost its disk. The other pods stay ready without that one.
    pods[0].signal(Signal::KILL);
    assert!(!pods[0].succeeds());
    fs::remove_dir_all(release.claim(0)).unwrap();
    assert_eq!(caller.count(), 2);
    release.await_probe(1..REPLICAS, "readinessProbe");
    let mut job = release.start_job();
    pods[0] = release.start_pod(0);
    assert!(job.succeeds() && !job.log().contains("was founded"));
    assert_eq!((caller.count(), &release.status(0)["cluster"]), (3, &status["cluster"]));
    release.await_probe([0], "readinessProbe");

    // A node that can't catch up is alive, but holds a rolling update back. It does so from its start, and not only once
    // it counts as cut off, which is the last reason that `/healthz` gives.
    delete(&mut pods[4]);
    for pod in &pods[..3] {
        pod.signal(Signal::STOP);
    }
    pods[4] = release.start_pod(4);
    release.await_probe([4], "livenessProbe");
    eventually("the node to have started, and to find no quorum", || {
        let health = release.outsider.ask_without_token(&release.engine.address(4), "/healthz");
        assert!(!release.passes(4, "readinessProbe"));
        health.is_some_and(|(_, why)| why.starts_with("cut off"))
    });
    assert!(release.passes(4, "livenessProbe"));
    for pod in &pods[..3] {
        pod.signal(Signal::CONT);
    }
    release.await_probe([4], "readinessProbe");
    assert_eq!(caller.count(), 4);
}

#[test]
fn an_update_and_a_change_of_size_drain_each_pod_and_fail_no_call() {
    let release = Release::new();
    let mut pods = release.install();
    let total = release.caller().count_during(|| {
        for pod in (0..REPLICAS).rev() {
            delete(&mut pods[pod]);
            pods[pod] = release.start_pod(pod);
            release.await_probe([pod], "readinessProbe");
        }

        let mut sixth = release.start_pod(5);
        release.await_probe([5], "readinessProbe");
        eventually("the sixth node to get replicas", || release.replicas_on(5, 5) > 0);
        delete(&mut sixth);
        eventually("all to know that it has left none behind", || release.replicas_on(5, 0) == 0);
    });

    // An uninstall stops all at once. Each would wait two minutes if it waited for another to take its work.
    for pod in &pods {
        pod.signal(Signal::TERM);
    }
    assert!(pods.iter_mut().all(Container::succeeds));
    let _pods = release.install();
    assert_eq!(release.caller().count(), total + 1);
}
