//! These start SeaweedFS on loopback. `EPOCHAL_WEED` names its program.

use super::continuous::{restore_at, wait_until_covered};
use super::*;
use std::io::Write;
use std::net::TcpListener;
use std::process::Command;

const SECRET: &str = "not-a-real-secret";

struct Seaweed {
    process: Stopping,
    endpoint: String,
    home: (Ports, TempDir),
}

impl Seaweed {
    /// With the bucket `backups`.
    fn start() -> Seaweed {
        let (ports, dir) = (Ports::claim(), TempDir::new().unwrap());
        let weed = || {
            let mut command =
                Command::new(std::env::var_os("EPOCHAL_WEED").expect("EPOCHAL_WEED names the program `weed`"));
            command.env_clear().current_dir(dir.path()).stdout(Stdio::null()).stderr(Stdio::null());
            command
        };
        let keys = json!([{"accessKey": "tester", "secretKey": SECRET}]);
        let identity = json!({"name": "tester", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]});
        std::fs::write(dir.path().join("keys.json"), json!({"identities": [identity]}).to_string()).unwrap();
        let mut server = weed();
        server.args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]);
        server.args(["-s3", "-s3.config=keys.json", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0"]);
        server.args(["-master.volumeSizeLimitMB=64", "-volume.max=40", "-volume.minFreeSpace=10MiB"]);
        for (part, port) in ["master", "volume", "filer", "s3"].into_iter().zip((ports.first..).step_by(2)) {
            server.args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]);
        }
        server.args(["filer", "s3"].map(|part| format!("-{part}.localSocket={}/{part}.sock", dir.path().display())));
        let process = Stopping(server.spawn().unwrap());
        let endpoint = format!("http://127.0.0.1:{}", ports.first + 6);
        wait_until("SeaweedFS serves", || Client::new(&endpoint).try_send("GET", "/status", "").is_ok());

        let [master, filer] =
            [0, 4].map(|offset| format!("127.0.0.1:{}.{}", ports.first + offset, ports.first + offset + 1));
        let mut shell =
            weed().args(["shell", "-master", &master, "-filer", &filer]).stdin(Stdio::piped()).spawn().unwrap();
        shell.stdin.take().unwrap().write_all(b"s3.bucket.create -name backups\n").unwrap();
        assert!(shell.wait().unwrap().success());
        Seaweed { process, endpoint, home: (ports, dir) }
    }

    fn gateway(&self) -> Single {
        let client = |name, secret| {
            format!("[{name}]\nendpoint = '{}'\naccess_key = 'tester'\nsecret_key = '{secret}'\n", self.endpoint)
        };
        let path = self.home.1.path().join("clients.toml");
        std::fs::write(&path, client("default", SECRET) + &client("wrong", "another")).unwrap();
        Single::start("--s3-clients", &path)
    }
}

fn bucket(mut settings: Value) -> Value {
    (settings["bucket"], settings["base_path"]) = ("backups".into(), "shop/vault".into());
    json!({"type": "s3", "settings": settings})
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn snapshots_and_a_continuous_backup_work_in_a_bucket_and_fail_clearly_without_it() {
    let mut seaweed = Seaweed::start();
    let Single { client, .. } = &seaweed.gateway();
    let refusal = client.put("/_snapshot/vault", bucket(json!({"client": "wrong"}))).expect(500);
    assert!(reason(&refusal).contains("403"), "{refusal}");
    client.put("/_snapshot/vault", bucket(json!({}))).ok();
    load(client, 0..20_000);
    let first = take(client, "first");
    write(client, (0..20_000).step_by(100));
    let (second, expected) = (take(client, "second"), contents(client, "shop"));
    assert!(20 * second["added_in_bytes"].as_u64().unwrap() <= first["size_in_bytes"].as_u64().unwrap());
    assert_eq!(client.delete("/_snapshot/vault/first").ok(), json!({"acknowledged": true}));

    client.put("/_snapshot/vault", bucket(json!({"continuous": true}))).ok();
    wait_until_covered(client, 1);
    let (epoch, later) = (delete(client, 0..5000), contents(client, "shop"));
    wait_until_covered(client, write(client, 0..10));
    let Single { client: other, .. } = &seaweed.gateway();
    other.put("/_snapshot/vault", bucket(json!({"readonly": true}))).ok();
    assert!(restore(other, "second", "second") == expected);
    assert!(restore_at(other, "epoch", epoch, "later") == later);

    seaweed.process.0.kill().unwrap();
    let failure = client.put(&format!("/_snapshot/vault/third?{WAIT}"), json!({})).expect(500);
    assert!(reason(&failure).contains("has failed") && !reason(&failure).contains(SECRET), "{failure}");
    write(client, 0..10);
}

#[test]
fn a_client_without_keys_keeps_its_node_from_starting() {
    let (ports, dir) = (Ports::claim(), TempDir::new().unwrap());
    let endpoint = format!("endpoint = 'http://127.0.0.1:{}'", ports.first + 5);
    for keys in ["", "access_key = ''\nsecret_key = ''"] {
        std::fs::write(dir.path().join("clients.toml"), format!("[default]\n{endpoint}\n{keys}")).unwrap();
        let mut command = epochal();
        command.current_dir(dir.path()).args([
            "serve",
            "--s3-clients",
            "clients.toml",
            "--port",
            &ports.first.to_string(),
        ]);
        assert_refused(command.output().unwrap(), "secret_key");
    }
}

/// A node whose store is whatever the test answers.
fn with_own_endpoint() -> (Single, TcpListener) {
    let (listener, dir) = (TcpListener::bind("127.0.0.1:0").unwrap(), TempDir::new().unwrap());
    let (path, address) = (dir.path().join("clients.toml"), listener.local_addr().unwrap());
    let keys = format!("access_key = 'tester'\nsecret_key = '{SECRET}'");
    std::fs::write(&path, format!("[default]\nendpoint = 'http://{address}'\n{keys}")).unwrap();
    (Single::start("--s3-clients", &path), listener)
}

#[test]
fn a_call_is_tried_again_more_than_seven_times() {
    let (single, listener) = with_own_endpoint();
    std::thread::spawn(move || {
        for status in ["503 Slow Down"; 10].into_iter().chain(["403 Forbidden"]) {
            let (mut link, _) = listener.accept().unwrap();
            link.peek(&mut [0]).unwrap();
            write!(link, "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
            let _ = std::io::copy(&mut link, &mut std::io::sink());
        }
    });
    let answer = single.client.put("/_snapshot/vault", bucket(json!({}))).expect(500);
    assert!(reason(&answer).contains("403 Forbidden"), "{answer}");
}

#[test]
fn a_store_that_never_answers_is_refused_within_the_timeout() {
    let (Single { client, .. }, _silent) = &with_own_endpoint();
    assert!(
        reason(&client.put("/_snapshot/vault?timeout=2s", bucket(json!({}))).expect(500)).contains("has not answered")
    );
    client.get("/_snapshot/vault").expect(404);
}
