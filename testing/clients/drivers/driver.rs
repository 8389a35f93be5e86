//! The Rust client, driven by lines of JSON. `README.md` describes them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use loom_client::{
    Client, Committed, Encoding, Error, Mirror, Path, Session, Settings, Stamp, Update, name_of_subject,
};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

struct Driver {
    client: Client,
    sessions: HashMap<String, Session>,
    tasks: HashMap<String, JoinHandle<()>>,
    mirrors: HashMap<String, mpsc::UnboundedSender<(String, Wish)>>,
}

/// What to wait for before reporting a mirror's view.
enum Wish {
    Nothing,
    Sync,
    Event(Stamp),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options: Value = serde_json::from_str(&std::env::args().nth(1).context("no options")?)?;
    let client = match Client::connect(settings(&options)?).await {
        Ok(client) => client,
        Err(error) => {
            report("client", Err(error));
            return Ok(());
        }
    };
    report("client", Ok(json!({"connected": true})));
    let (sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| sender.send(line)));
    let mut driver = Driver { client, sessions: HashMap::new(), tasks: HashMap::new(), mirrors: HashMap::new() };
    while let Some(line) = lines.recv().await {
        driver.obey(&serde_json::from_str(&line?)?).await?;
    }
    Ok(())
}

fn settings(options: &Value) -> Result<Settings> {
    let mut settings = Settings::new(serde_json::from_value::<Vec<String>>(options["addresses"].clone())?)
        .encoding(Encoding::Json)
        .without_tls()
        .silence(Duration::from_millis(options["silence_ms"].as_u64().context("no silence")?))
        .max_connections(options["max_connections"].as_u64().context("no limit")? as usize);
    if let Some(ca) = options["ca"].as_str() {
        settings = settings.authority(ca);
    }
    if let Ok(tokens) = serde_json::from_value::<Vec<String>>(options["tokens"].clone()) {
        let asked = AtomicUsize::new(0);
        settings = settings.token_source(move || {
            let token = tokens.get(asked.fetch_add(1, Ordering::Relaxed)).cloned();
            std::future::ready(token.ok_or("no more tokens"))
        });
    }
    if let Some(token) = options["only_token"].as_str() {
        settings = settings.token(token);
    }
    Ok(settings)
}

impl Driver {
    async fn obey(&mut self, command: &Value) -> Result<()> {
        let text = |field: &str| command[field].as_str().unwrap_or_default().to_owned();
        let label = text("as");
        let client = self.client.clone();
        let mut session = self.sessions.entry(text("session")).or_insert_with(|| client.session()).clone();
        if let Some(ms) = command["deadline_ms"].as_u64() {
            session = session.with_deadline(Duration::from_millis(ms));
        }
        let (event, args, target) = (text("event"), command["args"].clone(), text("to"));
        if let Some((kind, name)) = target.split_once(':').filter(|_| !target.starts_with('/')) {
            let answer = session.call_named::<Value>((kind, name), &event, &args);
            self.spawn(label, async move { Ok(json!({"ok": answer.await?.value})) });
            return Ok(());
        }
        let mut to: Path = target.parse()?;
        match text("do").as_str() {
            "call" => {
                let answer = session.call(&to, &event, &args);
                self.spawn(label, async move { Ok(committed(answer.await?, &to)) });
            }
            "follow" => self.spawn(label, async move {
                let outcome = session.call_following(&mut to, &event, &args).await?;
                Ok(committed(outcome, &to))
            }),
            "find" => {
                let (kind, name) = (text("kind"), text("name"));
                self.spawn(label, async move { Ok(json!({"path": session.find(&kind, &name).await?})) });
            }
            "name" => report(&label, Ok(json!({"name": name_of_subject(&text("subject"))}))),
            "subscribe" => self.spawn(label.clone(), listen(client, label, to, command["from"].as_u64())),
            "attend" => self.spawn(label.clone(), async move {
                let mut visit = client.attend(&to, &args).await?;
                report(&label, Ok(json!({"visit": visit.id()})));
                Ok(json!({"ended": visit.ended().await}))
            }),
            "mirror" => {
                let (sender, wishes) = mpsc::unbounded_channel();
                let pattern = serde_json::from_value(command["changes"].clone())?;
                self.mirrors.insert(label.clone(), sender);
                self.spawn(label.clone(), keep_mirror(client, label, to, pattern, wishes));
            }
            "look" => self.mirrors[&text("at")].send((label, Wish::Nothing))?,
            "sync" => self.mirrors[&text("at")].send((label, Wish::Sync))?,
            "reflect" => {
                let stamp = session.call::<Value>(&to, &event, &args).await?.stamp;
                self.mirrors[&text("at")].send((label, Wish::Event(stamp)))?;
            }
            "close" => {
                let task = self.tasks.remove(&label).context("nothing to close")?;
                task.abort();
                let _ = task.await;
            }
            other => bail!("there is no command {other}"),
        }
        Ok(())
    }

    fn spawn(&mut self, label: String, work: impl Future<Output = Result<Value, Error>> + Send + 'static) {
        self.tasks.insert(label.clone(), tokio::spawn(async move { report(&label, work.await) }));
    }
}

async fn listen(client: Client, label: String, context: Path, from: Option<u64>) -> Result<Value, Error> {
    let mut outputs = client.subscribe(&context, from).await?;
    report(&label, Ok(json!({"first": outputs.first()})));
    loop {
        let line = match outputs.next().await? {
            Update::Output(output) => {
                json!({"n": output.n, "stamp": output.stamp.to_string(), "data": output.data.to_value::<Value>().ok()})
            }
            Update::Gap { next } => json!({"gap": next}),
        };
        report(&label, Ok(line));
    }
}

/// A mirror has one reader, so wishes are granted one at a time.
async fn keep_mirror(
    client: Client,
    label: String,
    context: Path,
    pattern: Option<Vec<String>>,
    mut wishes: mpsc::UnboundedReceiver<(String, Wish)>,
) -> Result<Value, Error> {
    let mut mirror = client.mirror(&context).await?;
    report(&label, Ok(json!({"mirrored": true})));
    if let Some(pattern) = pattern {
        mirror.on_change::<Value>(&pattern.iter().map(String::as_str).collect::<Vec<_>>(), |keys, now, before| {
            report("changes", Ok(json!({"keys": keys, "now": now, "before": before})));
        });
    }
    let mut has_ended = false;
    loop {
        let outcome = tokio::select! {
            outcome = mirror.next(), if !has_ended => outcome.map(drop),
            Some((asker, wish)) = wishes.recv() => {
                let outcome = grant(&mut mirror, wish).await;
                report(&asker, outcome.clone());
                outcome.map(drop)
            }
        };
        if let Err(error) = outcome {
            has_ended = true;
            report(&label, Err(error));
        }
    }
}

async fn grant(mirror: &mut Mirror, wish: Wish) -> Result<Value, Error> {
    match wish {
        Wish::Nothing => {}
        Wish::Event(stamp) if mirror.stamp() >= stamp => {}
        Wish::Event(_) | Wish::Sync => _ = mirror.sync().await?,
    }
    Ok(json!({"view": mirror.view(), "stamp": mirror.stamp().to_string()}))
}

fn committed(outcome: Committed<Value>, path: &Path) -> Value {
    json!({"ok": outcome.value, "stamp": outcome.stamp.to_string(), "path": path})
}

fn report(label: &str, outcome: Result<Value, Error>) {
    let mut line = outcome.unwrap_or_else(|error| {
        let (failed, code) = match &error {
            Error::Rejected { .. } => ("rejected", error.code()),
            Error::Refused(_) => ("refused", error.code()),
            Error::Ended(_) => ("ended", error.code()),
            Error::GivenUp => ("client", Some("given_up")),
            Error::Backlog => ("client", Some("backlog")),
            Error::AlreadySubscribed(_) => ("client", Some("already_subscribed")),
            Error::Unreachable(_) => ("client", Some("unreachable")),
            Error::BadSettings(_) => ("client", Some("bad_settings")),
            _ => ("client", None),
        };
        json!({"failed": failed, "code": code, "moved_to": error.moved_to(), "message": error.to_string()})
    });
    line["of"] = label.into();
    println!("{line}");
}
