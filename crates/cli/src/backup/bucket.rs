//! A prefix in an S3 bucket. A transfer fails when it stands still, and not because it takes long.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig, WriteMultipart};

const MIN_UPLOAD_PART_BYTES: u64 = 8 << 20;
/// S3's own limit.
const MAX_UPLOAD_PARTS: u64 = 10_000;
const UPLOADS_AT_ONCE: usize = 8;
const PAGES_AT_ONCE: usize = 16;
/// How long a server may send nothing.
const SILENCE: Duration = Duration::from_secs(30);
/// An upload's progress can't be seen before a request ends, so each is given the time that it takes at this rate, and that silence.
const SLOWEST_BYTES_PER_S: u64 = 75_000;
/// A request that runs out of time is tried about so often.
const TRIES: u32 = 6;
/// How the name of a directory bucket ends. Such a bucket lists only whole folders.
const DIRECTORY_BUCKET: &str = "--x-s3";

pub(super) struct Bucket {
    reads: AmazonS3,
    builder: Box<AmazonS3Builder>,
    is_directory_bucket: bool,
    prefix: Path,
}

impl Bucket {
    pub(super) fn new(name: &str, prefix: &str) -> Result<Self> {
        let builder = AmazonS3Builder::from_env().with_bucket_name(name);
        let reads = limited(builder.clone(), ClientConfigKey::Timeout, Duration::from_secs(24 * 3600));
        let reads = limited(reads, ClientConfigKey::ReadTimeout, SILENCE).build()?;
        Ok(Self {
            reads,
            builder: builder.into(),
            is_directory_bucket: name.ends_with(DIRECTORY_BUCKET),
            prefix: Path::parse(prefix)?,
        })
    }

    /// A client for uploads that have so many bytes under way at once.
    fn writer(&self, bytes: u64) -> Result<AmazonS3> {
        let limit = SILENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        let retry = RetryConfig { retry_timeout: limit * TRIES, ..RetryConfig::default() };
        Ok(limited(*self.builder.clone(), ClientConfigKey::Timeout, limit).with_retry(retry).build()?)
    }

    fn location(&self, folder: &str, name: &str) -> Path {
        self.prefix.parts().chain([folder.into(), name.into()]).collect()
    }

    /// The objects in the folders that are `wanted`, whose names begin with a digit, each with its folder and its name.
    ///
    /// Nothing else is listed, since one key of another program that the library can't parse would fail the whole listing.
    pub(super) async fn list(&self, wanted: impl Fn(&str) -> bool) -> Result<Vec<(String, String, ObjectMeta)>> {
        let top = if self.prefix.as_ref().is_empty() { String::new() } else { format!("{}/", self.prefix) };
        let ask = async |prefix: String, page_token| {
            let options = PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
            self.reads.list_paginated(Some(&prefix), options).await.map(|page| (prefix, page))
        };
        let by_digit = (0..=9).map(|digit| (format!("{top}{digit}"), None));
        let mut pages = if self.is_directory_bucket { vec![(top.clone(), None)] } else { by_digit.collect() };
        let (mut asked, mut found) = (FuturesUnordered::new(), Vec::new());
        loop {
            let next = pages.split_off(pages.len().saturating_sub(PAGES_AT_ONCE - asked.len()));
            asked.extend(next.into_iter().map(|(prefix, page_token)| ask(prefix, page_token)));
            let Some((prefix, page)) = asked.try_next().await? else { return Ok(found) };
            for folder in page.result.common_prefixes {
                if folder.as_ref().strip_prefix(&top).is_some_and(|name| !name.contains('/') && wanted(name)) {
                    pages.push((format!("{folder}/"), None));
                }
            }
            for object in page.result.objects {
                let names = object.location.as_ref().strip_prefix(&top).and_then(|rest| rest.split_once('/'));
                if let Some((folder, name)) = names.filter(|(folder, name)| wanted(folder) && !name.contains('/')) {
                    found.push((folder.into(), name.into(), object.clone()));
                }
            }
            pages.extend(page.page_token.map(|token| (prefix, Some(token))));
        }
    }

    /// Copies an object, or at least its first `bytes`. The library goes on after a broken connection only for three minutes.
    pub(super) async fn download(&self, folder: &str, name: &str, bytes: u64, copy: &mut File) -> Result<()> {
        let (location, mut copied, mut version) = (self.location(folder, name), 0, None);
        loop {
            let from = copied;
            let rest = async {
                let range = (from > 0).then(|| (from..).into());
                let options = GetOptions { range, if_match: version.clone(), ..GetOptions::default() };
                let object = self.reads.get_opts(&location, options).await?;
                version.clone_from(&object.meta.e_tag);
                let mut stream = object.into_stream();
                while copied < bytes
                    && let Some(piece) = stream.try_next().await?
                {
                    copy.write_all(&piece)?;
                    copied += piece.len() as u64;
                }
                anyhow::Ok(())
            };
            match rest.await {
                Err(error) if copied > from && error.is::<object_store::Error>() => {}
                outcome => return outcome,
            }
        }
    }

    pub(super) async fn upload(&self, folder: &str, name: &str, mut file: &File) -> Result<()> {
        let bytes = file.seek(io::SeekFrom::End(0))?;
        let part_bytes = bytes.div_ceil(MAX_UPLOAD_PARTS).max(MIN_UPLOAD_PART_BYTES);
        file.rewind()?;
        let next_part = || {
            let mut part = Vec::new();
            file.take(part_bytes).read_to_end(&mut part).map(|_| part)
        };
        let location = self.location(folder, name);
        let writer = self.writer(bytes.min(part_bytes * UPLOADS_AT_ONCE as u64))?;
        if bytes <= part_bytes {
            writer.put(&location, next_part()?.into()).await?;
            return Ok(());
        }
        let upload = writer.put_multipart(&location).await?;
        let mut upload = WriteMultipart::new_with_chunk_size(upload, part_bytes as usize);
        let send = async {
            for _ in 0..bytes.div_ceil(part_bytes) {
                upload.wait_for_capacity(UPLOADS_AT_ONCE).await?;
                upload.put(next_part()?.into());
            }
            anyhow::Ok(())
        };
        if let Err(error) = send.await {
            // Its parts would stay, unseen and paid for. The first error is the one that says why.
            let _ = upload.abort().await;
            return Err(error);
        }
        upload.finish().await?;
        Ok(())
    }
}

fn limited(builder: AmazonS3Builder, key: ClientConfigKey, limit: Duration) -> AmazonS3Builder {
    builder.with_config(AmazonS3ConfigKey::Client(key), format!("{}s", limit.as_secs()))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;

    /// A bucket whose server tells of each request's first line, and answers all but the first `unanswered`.
    fn mock(name: &str, unanswered: usize) -> (Bucket, mpsc::Receiver<String>) {
        let (listener, (tell, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
        let builder = AmazonS3Builder::new().with_bucket_name(name).with_skip_signature(true).with_allow_http(true);
        let builder = builder.with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            let mut open = Vec::new();
            for mut stream in listener.incoming().flatten() {
                let head =
                    Vec::from_iter(BufReader::new(&stream).lines().map_while(|it| it.ok().filter(|it| !it.is_empty())));
                tell.send(head[0].clone()).unwrap();
                if open.len() >= unanswered {
                    let head = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nConnection: close\r\nContent-Length: 19";
                    write!(stream, "{head}\r\n\r\n<ListBucketResult/>").unwrap();
                }
                open.push(stream);
            }
        });
        let (reads, is_directory_bucket) = (builder.clone().build().unwrap(), name.ends_with(DIRECTORY_BUCKET));
        (Bucket { reads, builder: builder.into(), is_directory_bucket, prefix: "world".into() }, requests)
    }

    #[tokio::test]
    async fn an_upload_that_gets_no_answer_is_tried_again() {
        let (bucket, requests) = mock("backups", 1);
        let upload = async { bucket.upload("1", "file", &tempfile::tempfile()?).await };
        tokio::time::timeout(4 * SILENCE, upload).await.unwrap().unwrap();
        assert_eq!(requests.try_iter().count(), 2);
    }

    #[tokio::test]
    async fn a_directory_bucket_is_asked_only_for_whole_folders() {
        let (bucket, requests) = mock("backups--usw2-az1--x-s3", 0);
        assert!(bucket.list(|_| true).await.unwrap().is_empty());
        let requests = Vec::from_iter(requests.try_iter());
        assert!(requests.len() == 1 && requests[0].contains("prefix=world%2F "), "{requests:?}");
    }
}
