//! The Rust client against real nodes that fail.

use std::time::Duration;

use loom_client::{Client, Encoding, Operator, Path, Session, Settings, Update};
use loom_keys::{KeysArgs, TokenArgs, authority_certificate};
use loom_local::{Access, LocalCluster, Options};
use loom_protocol::Role;
use serde_json::{Value, json};

const TURNS: u64 = 400;
const HOST: usize = 2;

fn options() -> Options {
    Options::new(env!("CARGO_BIN_EXE_emberfall-node"))
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

/// Opens two rooms, with the player `p` in the first.
async fn set_up(session: &Session) -> (Path, Path) {
    let (region, room) = (path("/region:r"), path("/region:r/room:0"));
    for answer in [
        session.call::<Value>(&Path::root(), "open_region", &json!({"region": "r", "treasury": 0})),
        session.call(&region, "open_room", &json!({"room": "0"})),
        session.call(&region, "open_room", &json!({"room": "1"})),
        session.call(&room, "spawn", &json!({"player": "p", "gold": 0, "items": {}})),
    ] {
        answer.await.unwrap();
    }
    (room, path("/region:r/room:0/player:p"))
}

/// Walks and talks without waiting, while `fault` hits the room's host, which is also the client's first node.
async fn play_through(encoding: Encoding, fault: fn(&mut LocalCluster, usize)) {
    let mut cluster = LocalCluster::start(options()).unwrap();
    let operator = Operator::new(Settings::new(cluster.addresses())).unwrap();
    let client = Client::connect(Settings::new([cluster.address(HOST)]).encoding(encoding)).await.unwrap();
    let (room, player) = set_up(&client.session()).await;
    operator.move_context(&path("/region:r"), &cluster.name(1)).await.unwrap();
    operator.move_context(&room, &cluster.name(HOST)).await.unwrap();
    // The client learns of another node only from this reply's `via`.
    client.session().call::<Value>(&path("/region:r"), "audit", &json!({})).await.unwrap();

    let (session, mut outputs) = (client.session(), client.subscribe(&room, None).await.unwrap());
    let mut answers = Vec::new();
    for turn in 1..=TURNS {
        let walk = session.call::<Value>(&player, "walk", &json!({"x": turn, "y": 0}));
        answers.push((walk, session.call::<Value>(&room, "say", &json!({"player": "p", "text": turn.to_string()}))));
        tokio::time::sleep(Duration::from_millis(1)).await;
        if turn == TURNS / 2 {
            fault(&mut cluster, HOST);
        }
    }
    let check = async {
        for (turn, (walk, say)) in (1..).zip(answers) {
            assert_eq!(walk.await.unwrap().value["steps"], turn);
            let Update::Output(output) = outputs.next().await.unwrap() else { panic!("a gap at {turn}") };
            assert_eq!((output.n, output.stamp), (turn, say.await.unwrap().stamp));
        }
    };
    tokio::time::timeout(Duration::from_secs(60), check).await.expect("play goes on");
}

#[tokio::test]
async fn play_goes_on_when_the_node_is_killed() {
    play_through(Encoding::Binary, LocalCluster::kill).await;
}

#[tokio::test]
async fn play_goes_on_when_the_node_is_paused() {
    play_through(Encoding::Json, LocalCluster::pause).await;
}

#[tokio::test]
async fn play_goes_on_when_the_node_is_cut_off() {
    play_through(Encoding::Binary, |cluster, node| cluster.cut(&[node]).unwrap()).await;
}

#[tokio::test]
async fn a_player_plays_over_tls_for_longer_than_a_token_lasts() {
    const TOKEN_LIFE: Duration = Duration::from_secs(6);
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("keys");
    KeysArgs { keys: keys.clone(), hosts: Vec::new(), renew: false }.make().unwrap();
    let authority = std::fs::read_to_string(authority_certificate(&keys)).unwrap();
    let flags = vec![format!("--keys={}", keys.display())];
    let token = move |role, valid_for| TokenArgs { keys: keys.clone(), subject: "p".into(), role, valid_for }.make();
    let operators_token = token(Role::Operator, Duration::from_secs(3600)).unwrap();
    let access = Some(Access { authority: authority.clone(), token: operators_token.clone() });
    let cluster = LocalCluster::start(Options { nodes: 3, flags, access, allow_faults: false, ..options() }).unwrap();

    let settings = Settings::new(cluster.addresses()).authority(authority);
    let server = Client::connect(settings.clone().token(&operators_token)).await.unwrap().session();
    let (room, mut player) = set_up(&server).await;
    assert!(Operator::new(settings.clone().token(operators_token)).unwrap().status().await.unwrap().ready);

    let settings = settings.token_source(move || std::future::ready(token(Role::Player, TOKEN_LIFE)));
    assert_eq!(Operator::new(settings.clone()).unwrap().status().await.unwrap_err().code(), Some("forbidden"));
    let session = Client::connect(settings).await.unwrap().session();
    let despawn = session.call::<Value>(&room, "despawn", &json!({"player": "p"}));
    assert_eq!(despawn.await.unwrap_err().code(), Some("forbidden"));

    for event in ["loom.backup.open", "loom.restore.check", "loom.restore.supersede"] {
        assert_eq!(session.call::<Value>(&room, event, &1).await.unwrap_err().code(), Some("forbidden"));
    }

    let travel = json!({"player": "p", "from": room, "to": "/region:r/room:1"});
    server.call::<Value>(&path("/region:r"), "travel", &travel).await.unwrap();
    for steps in 1..=8 {
        let walked = session.call_following::<Value>(&mut player, "walk", &json!({"x": 1, "y": 1})).await;
        assert_eq!(walked.unwrap().value["steps"], steps);
        tokio::time::sleep(TOKEN_LIFE / 6).await;
    }
    assert_eq!(player.as_str(), "/region:r/room:1/player:p");
}
