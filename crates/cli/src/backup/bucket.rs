//! A prefix in an S3 bucket. A transfer fails when it stands still, and not because it takes long.

use std::fs::File;
use std::io::{self, Read, Seek, Write};

use anyhow::Result;
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, WriteMultipart};

const MIN_UPLOAD_PART_BYTES: u64 = 8 << 20;
/// S3's own limit.
const MAX_UPLOAD_PARTS: u64 = 10_000;
const UPLOADS_AT_ONCE: usize = 8;
const PAGES_AT_ONCE: usize = 16;
/// How long a server may send nothing.
const SILENCE: &str = "30s";
/// An upload's progress can't be seen before a part ends. This is enough for all at once at 0.6 Mbit/s.
const UPLOAD_OF_PART: &str = "15min";

pub(super) struct Bucket {
    reads: AmazonS3,
    writes: AmazonS3,
    prefix: Path,
}

impl Bucket {
    pub(super) fn new(name: &str, prefix: &str) -> Result<Self> {
        let with = |builder: AmazonS3Builder, key, limit| builder.with_config(AmazonS3ConfigKey::Client(key), limit);
        let builder = AmazonS3Builder::from_env().with_bucket_name(name);
        let reads =
            with(with(builder.clone(), ClientConfigKey::Timeout, "1day"), ClientConfigKey::ReadTimeout, SILENCE);
        let writes = with(builder, ClientConfigKey::Timeout, UPLOAD_OF_PART);
        Ok(Self { reads: reads.build()?, writes: writes.build()?, prefix: Path::parse(prefix)? })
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
        let mut pages = Vec::from_iter((0..=9).map(|digit| (format!("{top}{digit}"), None)));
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
        if bytes <= part_bytes {
            self.writes.put(&location, next_part()?.into()).await?;
            return Ok(());
        }
        let upload = self.writes.put_multipart(&location).await?;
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
