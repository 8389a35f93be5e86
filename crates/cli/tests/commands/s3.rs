//! A real S3 server on loopback: SeaweedFS, which `.ci/install conda` installs.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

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

/// It has the bucket `backups`.
pub(crate) struct Server {
    process: Child,
    endpoint: String,
    ports: [u16; PORTS.len()],
    _folder: TempDir,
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
        let ports = PORTS.map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).map(|it| it.local_addr().unwrap().port());
        command.args(PORTS.iter().zip(ports).map(|(name, port)| format!("-{name}={port}")));
        let process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let server = Self { process, endpoint: format!("http://127.0.0.1:{}", ports[0]), ports, _folder: folder };
        let began = Instant::now();
        while TcpStream::connect(("127.0.0.1", ports[0])).is_err() {
            assert!(began.elapsed() < Duration::from_secs(120), "the S3 server did not start");
            std::thread::sleep(Duration::from_millis(100));
        }
        // The first object creates its bucket.
        let bucket = server.bucket();
        tokio::runtime::Runtime::new().unwrap().block_on(bucket.put(&"first".into(), "object".into())).unwrap();
        Some(server)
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
        for (name, port) in PORTS.iter().zip(self.ports) {
            let _ = std::fs::remove_file(format!(
                "/tmp/seaweedfs-{}-{port}.sock",
                name.replace(".port", "").replace('.', "-")
            ));
        }
    }
}
