//! A real S3 server on loopback: SeaweedFS, which `.ci/install conda` installs.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use loom_local::Port;
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use tempfile::TempDir;

const KEYS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "only-for-this-test")];
const ARGUMENTS: [&str; 7] =
    ["server", "-s3", "-dir=.", "-ip=127.0.0.1", "-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none"];
const PORTS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];
const LOG: &str = "weed.log";

/// It has the bucket `backups`.
pub(crate) struct Server {
    process: Child,
    endpoint: String,
    ports: [Port; PORTS.len()],
    folder: TempDir,
}

impl Server {
    /// Nothing if it is not installed.
    pub(crate) fn start() -> Option<Self> {
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/s3/bin/weed");
        if !program.exists() {
            eprintln!("S3 is not tested: run `.ci/install conda`");
            return None;
        }
        let (folder, mut command) = (tempfile::tempdir().unwrap(), Command::new(program));
        command.args(ARGUMENTS).current_dir(&folder).env_clear().envs(KEYS);
        let ports = PORTS.map(|_| Port::any().unwrap());
        command.args(PORTS.iter().zip(&ports).map(|(name, port)| format!("-{name}={}", port.number())));
        let log = File::create(folder.path().join(LOG)).unwrap();
        let process = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        let mut server = Self { process, endpoint: format!("http://{}", ports[0].address()), ports, folder };
        // It listens before all its parts have met, so only a stored object shows it ready. That creates the bucket.
        let (began, bucket, runtime) = (Instant::now(), server.bucket(), tokio::runtime::Runtime::new().unwrap());
        while let Err(error) = runtime.block_on(bucket.put(&"first".into(), "object".into())) {
            let may_start = server.process.try_wait().unwrap().is_none() && began.elapsed() < Duration::from_secs(120);
            assert!(may_start, "the S3 server did not start: {error}\n{}", server.log());
            std::thread::sleep(Duration::from_millis(100));
        }
        Some(server)
    }

    fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join(LOG)).unwrap()
    }

    pub(crate) fn bucket(&self) -> AmazonS3 {
        let configure = |builder: AmazonS3Builder, (name, value): (&str, &str)| {
            builder.with_config(name.to_lowercase().parse().unwrap(), value)
        };
        let builder = self.variables().into_iter().fold(AmazonS3Builder::new(), configure);
        builder.with_bucket_name("backups").build().unwrap()
    }

    pub(crate) fn variables(&self) -> Vec<(&str, &str)> {
        [&KEYS[..], &[("AWS_ENDPOINT_URL", &self.endpoint), ("AWS_ALLOW_HTTP", "true")]].concat()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        // It has put a socket there for most of its ports.
        for (name, port) in PORTS.iter().zip(self.ports.iter().map(Port::number)) {
            let _ =
                fs::remove_file(format!("/tmp/seaweedfs-{}-{port}.sock", name.replace(".port", "").replace('.', "-")));
        }
    }
}
