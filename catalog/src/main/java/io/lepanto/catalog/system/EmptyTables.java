package io.lepanto.catalog.system;

import static io.lepanto.catalog.system.VirtualTable.defineTable;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.typing.TypeResolver;
import io.lepanto.sql.parser.Parser;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The tables of pg_catalog for objects that no statement can create, with the columns that clients
 * read.
 */
final class EmptyTables {
  /**
   * Each table's name is followed by groups of a type and its columns. An oid implies a tableoid.
   */
  private static final String DECLARATIONS =
      """
      pg_amop: oid(oid amopfamily);
      pg_amproc: oid(oid amprocfamily);
      pg_available_extensions(): text(name default_version comment);
      pg_cast: oid(oid castsource casttarget castfunc) text(castcontext castmethod);
      pg_conversion: oid(oid connamespace conowner) name(conname) bool(condefault)
          integer(conforencoding contoencoding);
      pg_default_acl: oid(oid defaclrole defaclnamespace) "char"(defaclobjtype) text[](defaclacl);
      pg_enum: oid(oid enumtypid) real(enumsortorder) name(enumlabel);
      pg_event_trigger: oid(oid evtowner evtfoid) text(evtname evtevent evtenabled) text[](evttags);
      pg_extension: oid(oid extowner extnamespace) name(extname) text(extversion)
          bool(extrelocatable) oid[](extconfig) text[](extcondition);
      pg_foreign_data_wrapper: oid(oid fdwowner fdwhandler fdwvalidator) name(fdwname)
          text[](fdwacl fdwoptions);
      pg_foreign_server: oid(oid srvowner srvfdw) text(srvname srvtype srvversion)
          text[](srvacl srvoptions);
      pg_foreign_table: oid(ftrelid ftserver);
      pg_inherits: oid(inhrelid inhparent) integer(inhseqno) bool(inhdetachpending);
      pg_init_privs: oid(objoid classoid) integer(objsubid) text(privtype) text[](initprivs);
      pg_largeobject_metadata: oid(oid lomowner) text[](lomacl);
      pg_matviews: name(schemaname matviewname matviewowner) text(definition);
      pg_opclass: oid(oid opcmethod opcnamespace opcowner opcintype opckeytype) name(opcname)
          bool(opcdefault);
      pg_operator: oid(oid oprnamespace oprowner oprleft oprright oprresult oprcode)
          text(oprname oprkind);
      pg_opfamily: oid(oid opfmethod opfnamespace opfowner) name(opfname);
      pg_parameter_acl: text(parname) text[](paracl);
      pg_partitioned_table: oid(partrelid) text(partstrat) oidvector(partclass);
      pg_policy: oid(oid polrelid) text(polname polcmd polqual polwithcheck) bool(polpermissive)
          oid[](polroles);
      pg_publication: oid(oid pubowner) name(pubname)
          bool(puballtables pubinsert pubupdate pubdelete pubtruncate pubviaroot);
      pg_publication_namespace: oid(oid pnpubid pnnspid);
      pg_publication_rel: oid(oid prpubid prrelid) text(prqual) int2vector(prattrs);
      pg_range: oid(rngtypid rngsubtype rngmultitypid);
      pg_seclabels: oid(objoid classoid) integer(objsubid) text(provider label);
      pg_shdescription: oid(objoid classoid) text(description);
      pg_shseclabel: oid(objoid classoid) text(provider label);
      pg_statistic_ext: oid(oid stxrelid stxnamespace stxowner) name(stxname)
          integer(stxstattarget) text[](stxkind);
      pg_subscription: oid(oid subdbid subowner) text[](subpublications)
          bool(subenabled subbinary substream subdisableonerr)
          text(subname subconninfo subslotname subsynccommit subtwophasestate subskiplsn);
      pg_transform: oid(oid trftype trflang trffromsql trftosql);
      pg_trigger: oid(oid tgrelid tgparentid tgconstraint tgfoid) text(tgname tgenabled)
          bool(tgisinternal);
      pg_ts_config: oid(oid cfgnamespace cfgowner cfgparser) name(cfgname);
      pg_ts_dict: oid(oid dictnamespace dictowner dicttemplate) text(dictname dictinitoption);
      pg_ts_parser: oid(oid prsnamespace prsstart prstoken prsend prsheadline prslextype)
          name(prsname);
      pg_ts_template: oid(oid tmplnamespace tmplinit tmpllexize) name(tmplname);
      pg_user_mappings: name(srvname usename) text[](umoptions);
      """;

  private static final Pattern TABLE = Pattern.compile("(\\S+):([^;]+);");
  private static final Pattern GROUP = Pattern.compile("(\\S+)\\((.+?)\\)");

  private EmptyTables() {}

  static List<VirtualTable.Builder<?>> defineTables() {
    return TABLE
        .matcher(DECLARATIONS)
        .results()
        .<VirtualTable.Builder<?>>map(EmptyTables::parseTable)
        .toList();
  }

  private static VirtualTable.Builder<?> parseTable(MatchResult declaration) {
    VirtualTable.Builder<Object> table = defineTable(declaration.group(1), _ -> Stream.empty());
    for (MatchResult group : GROUP.matcher(declaration.group(2)).results().toList()) {
      DataType type = TypeResolver.resolveType(Parser.parseTypeName(group.group(1)));
      table.addColumns(type, group.group(2).replaceFirst("^oid ", "oid tableoid "), _ -> null);
    }
    return table;
  }
}
