// Reads the awkward application's samples into the generated types, and writes them again.

using System;
using System.IO;
using Awkward;
using Loom;

static class RoundTrip
{
    static void Main(string[] arguments)
    {
        var samples = Json.Parse(File.ReadAllText(arguments[0])).AsList(Everything.FromJson);
        var full = samples[0];
        Check(full.Numbers.Item5 == ulong.MaxValue && full.OddName == 1 && samples[1].OddName == null);
        Check(full.Class == Class.Unrecognized_ && Class_Json.FromJson("Wizard") == Class.Unrecognized);
        Check(full.External[0] is External.Unit && ((External.Moved)full.External[4]).Moved_ == 3);
        Check(((Internal.Working)full.Internal[1]).From == "ada" && ((Flat.Working)full.Flat).Id == 1);
        Check(!full.External.Exists(it => it is External.Unrecognized) && !full.Adjacent.Exists(it => it is Adjacent.Unrecognized));
        Check(External.FromJson(Json.Parse("{\"added_later\":1}")) is External.Unrecognized);
        Check(full.Alike.ConvertAll(it => it.GetType()).FindAll(it => it != typeof(Alike.Unrecognized)).Count == 6);
        Check(new System.Collections.Generic.HashSet<Type>(full.Narrow.ConvertAll(it => it.GetType())).Count == 6);
        Check(!full.Narrow.Exists(it => it is Narrow.Unrecognized));
        Check(Guest.FromJson(Json.Parse("{\"name\":\"ada\",\"class\":\"Wizard\"}")).ToJson().Find("class") != null);
        Check(!(Guest.FromJson(Json.Parse("[\"Knight\",\"Wizard\"]")) is Guest.Unrecognized));
        CheckVariants(full, Json.Parse(File.ReadAllText(arguments[2])));
        // Null would be taken for `None`, and a string for a variant.
        Check(Class_Json.ToJson(Class.Unrecognized).Kind == JsonKind.Object);
        foreach (var text in new[] { "", "[1,]", "{\"a\"}", "\"a", "-", "1 2", "\"\\u12\"", new string('[', 100000) })
        {
            try
            {
                Check(Json.Parse(text) == null);
            }
            catch (FormatException)
            {
            }
        }
        File.WriteAllText(arguments[1], Json.Array(samples, sample => sample.ToJson()).ToString());
    }

    // A value is read as the variant that serde would take, or else with an error.
    static void CheckVariants(Everything full, Json subtle)
    {
        var wrong = "";
        Action<string, Func<Json, object>, string> expect = (text, read, expected) =>
        {
            string found;
            try
            {
                found = read(Json.Parse(text.Replace('\'', '"'))).GetType().Name;
            }
            catch (FormatException error) when (error.Message.Contains("give that enum a tag"))
            {
                found = "an error";
            }
            if (found != expected) wrong += $"\n{text} gave {found}, not {expected}";
        };
        var classes = "Case1 Case2 Within Within_ Name Case6 Text Case8 Letter Case10 At Case12 Of Case14 Case15 Case16 Items Items_ Strict Case20 By By_ Case23";
        for (var index = 0; index < subtle.Items.Count; index++)
            expect(subtle[index].ToString(), Subtle.FromJson, classes.Split(' ')[index]);
        expect("{'count':4,'odd':1}", Subtle.FromJson, "Case16");
        expect("{'one':1}", Keyed.FromJson, "Case2");
        expect("{}", Keyed.FromJson, "Case1");
        // Both variants are written so.
        expect("{'1':1}", Keyed.FromJson, "an error");
        foreach (var text in new[] { "3", "{'at':'here','more':null}", "{'by':{'one':1}}", "{'real':'NaN'}" })
            expect(text, Hidden.FromJson, "an error");
        expect("{'at':'here','more':null}", Foreign.FromJson, "an error");
        expect("{'at':'here'}", Foreign.FromJson, "an error");
        expect("{'text':'\u00e9\u00e9'}", Advised.FromJson, "Text");
        expect("{'level':10}", Advised.FromJson, "an error");
        expect("{'level':256}", Advised.FromJson, "Case3");
        expect("1", Advised.FromJson, "Case4");
        expect("1.0", Advised.FromJson, "Case5");
        expect("{'id':1,'Line':'\u00e9\u00e9'}", Note.FromJson, "Case1");
        expect("{'type':'Crate','weight':1}", Load.FromJson, "Crate");
        expect("{'type':'Bag','a':'b'}", Load.FromJson, "Case1");
        expect("{'id':1,'size':255}", Measured.FromJson, "an error");
        expect("{'id':1,'type':'Idle'}", Shift.FromJson, "Idle");
        expect("{'id':1}", Shift.FromJson, "Case4");
        expect("{'id':1,'mark':[],'value':1}", Order.FromJson, "Case3");
        expect("{'id':1,'size':256}", Measured.FromJson, "Case2");
        // These are a later build's.
        expect("{'name':'ada','class':'Knight','age':1}", Guest.FromJson, "Case1");
        expect("{'name':'ada','class':'Wizard','age':1}", Guest.FromJson, "Unrecognized");
        expect("{'type':'Barrel'}", Load.FromJson, "Unrecognized");
        if (wrong != "") throw new InvalidOperationException(wrong);
        Check(full.Keyed[0] is Keyed.Case2 && full.Sums[0] is Sum.Case2);
    }

    static void Check(bool isTrue)
    {
        if (!isTrue) throw new InvalidOperationException("a check failed");
    }
}
